# A stopped ledger's file lacked its latest amounts

**Found by** a model tester, who moved `ledger.sqlite` after each of 40 regular stops. anvil mined up to 68 ether under a limit of 40, and one file was torn.

**Cause.** The process exited without waiting for the ledger's thread, so the last commits were only in `ledger.sqlite-wal`. Nothing noticed a missing log.

**Fix.** A signal closes the ledger, and the process waits for that. For a kill, the co-signer runs the checkpoints itself: each copies `is_complete = 0`, and the next commit sets it to 1 in the log. A main file with 0 and no log is refused. That does not cover [a stale log](stale-log-reset-the-limit.md).

**Options.** A plain "open" marker would refuse a complete ledger after a kill and a look with `sqlite3`, whose exit merges and deletes the log. A kill during a checkpoint [needed another fix](interrupted-checkpoint-refused-a-complete-ledger.md).

**Cost.** One more sync for each checkpoint of 1,000 pages.

**Test.** `main_file_is_complete_or_refused`, and `tests/withdrawals/test_ledger_model.py`.
