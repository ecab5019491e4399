# A renamed rule lost its amounts if another rule took its name

**Found by** a model tester, who inserted a rule and renumbered the others. anvil mined 20 ether under a limit of 10.

**Cause.** A row counted only for the rule that now had its name. Moving a recipient to another rule had the same effect.

**Fix.** The ledger stores each rule's keys and recipients. A row also counts for each rule that may cover what its own rule has lost, or that precedes it and covers all that it did.

**Options.** Treating any changed hash as a rename is simpler, but then one added recipient charges a rule's volume to every other rule of the asset for a day.

**Test.** `amounts_follow_their_recipient_through_an_edit`, `edit_of_recipients_charges_no_unrelated_rule`, and `tests/withdrawals/test_ledger_model.py`.
