# A digest of 128 bits confirmed an approval

A model review noted that a proposer chooses both bodies, so about 2^64 hashes give two proposals with one digest. `proposal approve --digest` would then sign the unread one.

**Fix.** A proposal is printed with all 32 bytes of its hash, and `--digest` requires them. The first 16 still identify the change, and both forms select a published proposal.
A node that serves the wrong body of such a pair now causes a refusal. Scripts that pass on what `proposal show` prints are unaffected.

**Test.** The altered proposal in `tests/cli/approval.rs`, which passes the first half alone, and with another second half.
