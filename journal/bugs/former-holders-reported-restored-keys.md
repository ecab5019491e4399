# Former holders reported restored keys as unrecoverable

**Found by** a model tester (`backup/11`). For about 20 s after a restore to other holders, `cluster status` counted keys that signed.

**Cause.** A former holder takes no part in the restore, and ignored the new row, for which it is not responsible. Only its next recheck ended the report.

**Fix.** A row above everything that a lost key's task knows queues its next round at once, in the lane of retries, which delays no repair. The row decides nothing: the round asks the holders as before.

**Another cell.** A former holder that shares no cell with the new holders gets no row, and waited for its recheck. It does see the restore's approval, which disables the key unless a freeze covers it. A model tester found that the first fix omitted frozen keys, and so every large restore.
While a restore is open whose layout places a lost key that is disabled or frozen in a cell without this node, the node rechecks that key every 1 to 2 s. The approval ends the longer backoff. Only the time of a round changes, not what it decides.

**Cost.** Up to 10 times the rechecks for those keys, until they arrive or the restore expires or is cancelled. They stay in their lane, within its 1,000 per second. Each change of the cluster state scans the tasks while a restore is open.

**Limit.** By that rate, each 1,000 lost keys of a node add a second to the report. The manual waits with `cluster status --wait`.

**Tests.** `former_holders_stop_reporting_a_restored_key_at_once` and `former_holders_in_another_cell_stop_reporting_a_restored_key_at_once`.
