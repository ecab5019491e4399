# A stale log that `sqlite3` had merged reset the daily limit

**Found by** a model tester, as the rest of [stale-log-reset-the-limit.md](stale-log-reset-the-limit.md).

**Cause.** The merge overwrote the only record of the main file's generation, so the result looked like an older ledger.

**Fix.** Each checkpoint copies the generation to the table `checkpoint`. No other commit writes that table's page, and the log restarts after a checkpoint, so a stale log lacks the page and its merge leaves it alone.
A start, and `downgrade-1.sql`, refuse a ledger whose generation is lower than that. The overwritten amounts cannot be recovered, so the ledger must be copied again.

**Rejected.** A file beside the ledger would be as stale as the log, or be left behind by a copy.

**Limit.** A log has that page if its process was killed between a checkpoint's commit and the next one, or if a reader kept the log from restarting. A log of format 1 turns the ledger back into that format. The merge of these is not detected.

**Cost.** One more page for each checkpoint of 1,000 pages.

**Test.** `stale_log_that_sqlite3_has_merged_resets_no_limit`.
