# A stale write-ahead log reset the daily limit

**Found by** a model tester, who moved a killed co-signer's ledger to another host, and later copied the closed file back. 199 ether were signed under a limit of 100.

**Cause.** SQLite does not bind a log to its main file, so it replayed the first host's old log over the newer file.

**Fix.** Each checkpoint, so also each start and stop, raises `state.generation`. A main file gets its pages only from its log, so its generation never exceeds that of its own log. The first commit after each checkpoint writes that row to the log.
Before it opens the ledger for writing, the co-signer reads the generation without and with the log, and refuses a lower one. Both connections are read-only, because a close would otherwise merge the stale log.

**Correction.** That argument shows only that a ledger's own log passes. The guard needs the converse, which a model tester refuted twice: a log copied between two checkpoints had the generation of the later main file (199 ether under 100), and a rollback and upgrade restarted the generation at 0.
Now each group that writes also raises the generation, at the cost of one more page in its commit, and an upgrade starts it at the time in microseconds. So within one history, a log that lacks a commit of the main file has a lower generation. Two copies that have both run are not ordered by it.

**Second correction.** "The first commit after each checkpoint writes that row" was false for the commit that precedes the start's wait for readers, which wrote only the header. A model tester left the log of such a failed start beside a newer main file: both reads returned the main file's generation, and the log's checkpoint truncated the ledger.
With format 2, that commit now raises the generation. A failed start counts as a run, so the logs of many failed starts can still overtake a copy that has committed little. Test: `log_of_a_failed_start_is_refused_beside_a_newer_file`.

**Open.** A main file of format 1 is not checked. [A merge by `sqlite3`](merged-stale-log-reset-the-limit.md) is.

**Limit.** A log of format 1 has no generation. It is refused because its schema or its smaller file size makes that row unreadable. By reading, one with neither would pass, which needs an upgrade that fits into free pages.

**Test.** `older_log_is_refused_and_not_replayed`, `log_of_the_same_checkpoint_is_refused_if_it_lacks_a_commit`, `log_from_before_a_rollback_is_refused` and `log_of_format_1_beside_a_newer_file_is_refused`.
