# A stale log that `sqlite3` had merged reset the daily limit

**Found by** a model tester, as the rest of [stale-log-reset-the-limit.md](stale-log-reset-the-limit.md).

**Cause.** The merge overwrote the only record of the main file's generation, so the result looked like an older ledger.

**Fix.** Each checkpoint copies the generation to the table `checkpoint`. No other commit writes that table's page, and the log restarts after a checkpoint, so a stale log lacks the page and its merge leaves it alone.
A start, and `downgrade-1.sql`, refuse a ledger whose generation is lower than that. The overwritten amounts cannot be recovered, so the ledger must be copied again.

**Rejected.** A file beside the ledger would be as stale as the log, or be left behind by a copy.

**A kill during a checkpoint.** That log has the table's page. So checkpoints now write two tables in turn, and the next start writes the one that the log lacks.

**A log of format 1** turns the ledger back into that format, which has no generation. A start now runs `integrity_check` on format 1. That alone found nothing in 5 of 5 trials with 0 to 1,000 rows:
an ordinary log has every page that the conversion changes, so the merge yields an intact older ledger. The conversion therefore drops three indexes first, so that its new tables reuse their pages. The merge of a log that lacks one of those pages is then damaged.

**Open.** A log of format 1 can have all of them, if the log has an approval. A model tester reset a limit in this way at 40, 100, 250 and 1,000 rows (700 KB), which is a week of 140 payments a day; at 3,000 and 10,000 rows, the start refused the ledger. Its merge equals the ledger that 0.2.0-alpha.4 had at that time, which must open, so no check of the file can refuse it:
`merged_log_of_format_1_with_every_page_resets_no_limit` is expected to fail. A log also has both tables if a reader has kept it from restarting, or, from reading, after a second kill during the next start's first checkpoint.

**Cost.** One more page for each checkpoint of 1,000 pages. The conversion reads the whole ledger, and rebuilds three indexes.

**Test.** `stale_log_that_sqlite3_has_merged_resets_no_limit`, `merged_log_of_a_kill_during_a_checkpoint_resets_no_limit` and `merged_log_of_format_1_resets_no_limit`.
