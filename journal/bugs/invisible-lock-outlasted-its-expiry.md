# `cluster sync` left a lock, which a later command committed after its expiry

A model tester interrupted `client enroll`. `cluster sync --operator-key` exited with 0 without it, and a later `freeze backup` enrolled the client after the change had expired.

**Cause.** Only a refused vote revealed a lock, and a command with nothing to commit asked for none. A lock's expiry was checked only for schedules.

**Fix.** See [one check for every route](../one-check-for-every-route.md). A node's status names its lock, which the status, the synchronization and the lists print, and which `cluster sync --operator-key` finishes.

**Test.** `lock_is_visible_and_sync_finishes_it_until_it_expires`.
