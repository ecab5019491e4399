# The co-signer denied ordinary Solana transactions and listed recipients

**Found by** two model testers: the default memo of `@solana-program/memo`, a priority fee without a unit limit, which counted 37 times too high, and a `recipients_file` with CR line ends, whose first comment hid all later addresses.

**Cause.** It knew one memo program, assumed 200,000 units for every instruction, and split the file only at LF.

**Fix.** The new memo program is allowed without accounts, with which it can move nothing. Instructions of the system and compute budget programs count 3,000 units, as in LiteSVM. The file is also split at CR.

**Test.** `test_solana_rules` and `files_from_other_editors_give_the_same_rules`.
