# After a failed audit sync, writes waited for the next sync

**Found by** a model review, and reproduced with real processes. One `fdatasync` returned `EIO` and the next one hung, as on a failing disk. All 30
signatures then preceded their events, so a kill would have lost them.

**Cause.** The retry ran on the writing thread, which also slept 50 ms before each write.

**Fix.** Only the sync at a stop runs there. The sync thread paces its own retries, and the log counts as failing until one succeeds. There is no cost.

**Tests.** `stalled_sync_after_a_failed_one_delays_no_write`. Syncs that only fail lost nothing before either
(`signatures_are_logged_while_syncs_fail_and_synced_afterwards`).
