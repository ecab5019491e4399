# The gateway did not start on a file system without locks

**Found by** a model review, as a regression of the [wait for a locked history file](locked-history-at-a-start-paid-twice.md).
With the default file on such a file system, the gateway failed after 60 s with "database is locked". Before, it warned and kept its history in memory.

**Cause.** SQLite reports `ENOLCK` as `SQLITE_BUSY`, like another process's lock.

**Fix.** If the file is empty, a start first requests a shared lock itself. `ENOLCK` then is an ordinary error, after which the default file is optional.

**Argument.** Another process's lock gives `EAGAIN` or `EACCES`, so that start still waits and never falls back. An empty file has no payment, and a file with content is not probed.

**Rejected.** A fallback after the 60 s for any empty file would also apply beside a paused first start of another gateway.

**Cost.** `ENOLCK` on a file with content still fails after 60 s, since that file can have payments. A temporary `ENOLCK` at the very first start causes the fallback, as a temporarily full volume does.

**Tests.** The case `no_locks` of `test_gateway_pays_without_the_default_history_file` injects the error with seccomp. No real NFS volume was tried.
`test_start_waits_for_a_locked_empty_history` rules out a fallback for a real lock.
