# A ledger without the table `checkpoint` did not open

**Found by** a model tester, as a regression of ca8c24f9. A ledger that 6f5ce54e had written failed with "no such table: checkpoint".

**Cause.** Only the conversion from format 1 created the table, and that ledger already had format 2.

**Fix.** Each start creates the table if it is missing, and so does the downgrade script. Without it, the start skips the check for a merged log.

**Test.** `ledger_without_the_checkpoint_table_keeps_its_amounts`.
