# A start beside a locked history file paid a withdrawal twice

**Found by** a model tester. Two gateways used the default history file. One was killed during a send, and restarted while the other's syncs took 7 s.
It warned and ran without the file, so the caller's new call was paid too. Two simultaneous first starts, or [a busy neighbor](busy-gateway-starved-another-of-the-history.md), rarely did the same without any fault.

**Cause.** The fallback to a history in memory is meant for a read-only, full or foreign file, but applied to every error, also `SQLITE_BUSY`.

**Fix.** A start repeats the opening for up to 60 s while the error is a lock. It then fails, and never falls back.

**Cost.** A gateway does not start while another process keeps the lock. At first it did not start on [a file system without locks](gateway-did-not-start-without-file-locks.md) either.

**Test.** `test_start_waits_for_a_locked_default_history`. No test waits for the failure after 60 s.
