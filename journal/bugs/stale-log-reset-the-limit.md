# A stale write-ahead log reset the daily limit

**Found by** a model tester, who moved a killed co-signer's ledger to another host, and later copied the closed file back. 199 ether were signed under a limit of 100.

**Cause.** SQLite does not bind a log to its main file, so it replayed the first host's old log over the newer file.

**Fix.** Each checkpoint, so also each start and stop, raises `state.generation`. A main file gets its pages only from its log, so its generation never exceeds that of its own log. The first commit after each checkpoint writes that row to the log.
Before it opens the ledger for writing, the co-signer reads the generation without and with the log, and refuses a lower one. Both connections are read-only, because a close would otherwise merge the stale log.

**Limit.** A log of format 1 has no generation. It is refused because its schema or its smaller file size makes that row unreadable. By reading, one with neither would pass, which needs an upgrade that fits into free pages.

**Test.** `older_log_is_refused_and_not_replayed` and `log_of_format_1_beside_a_newer_file_is_refused`.
