# An incomplete derivation path selected another key

**Found by.** A model tester, with the released programs.

**How it showed.** `m/`, which `m/$INDEX` gives with an unset variable, signed with the root key. `01/05/27`, a spreadsheet's date, was accepted.

**Cause.** The parser accepted both.

**Fix.** Both are refused. Leading zeros remain valid after `m/`, where they are not ambiguous.

**Test.** `incomplete_derivation_path_does_not_select_another_key`.
