# Former holders reported restored keys as unrecoverable

**Found by** a model tester (`backup/11`). For about 20 s after a restore to other holders, `cluster status` counted keys that signed.

**Cause.** A former holder takes no part in the restore, and ignored the new row, for which it is not responsible. Only its next recheck ended the report.

**Fix.** A row above everything that a lost key's task knows queues its next round at once, in the lane of retries, which delays no repair. The row decides nothing: the round asks the holders as before.

**Limit.** A former holder that shares no cell of an active layout with the new holders gets no row, and waits for its recheck. `former_holders_in_another_cell_stop_reporting_a_restored_key_at_once` expects that failure. The manual now waits with `cluster status --wait`.

**Test.** `former_holders_stop_reporting_a_restored_key_at_once`.
