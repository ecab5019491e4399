# A failed audit write removed events that were in the file

**Found by** a model tester. Syncs returned `EIO`, 20 signatures completed, and then a write failed too. After a kill, `audit query` found none of them and exited with 0.

**Cause.** A failed sync moves the write position back, so that the lines are written again. A failed write truncated the file to that position.

**Fix.** It truncates to the end of the last successful write. There is no cost.

**Test.** `failed_write_after_a_failed_sync_keeps_the_written_lines`.
