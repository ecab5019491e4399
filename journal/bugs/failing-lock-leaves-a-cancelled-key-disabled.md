# A failing lock leaves a cancelled key disabled, or its override forks the log (open)

**Found by** model testers; these are the two remains of [an earlier fix](cancellation-forked-the-log.md). In both, the cancellation is in force, and no share is erased.

1. Beside a lock that fails its checks and destroys none of its keys, `key enable` leaves the key disabled, and exits with 1.
2. Beside a lock that destroys its key and another one, it overrides the lock. If that command was only paused, the log forks.

**Cause.** An enabling needs a commit, and the index of that commit is locked.

**Failed attempt.** `key enable` overrode every failing lock. The key of case 1 was then enabled, but `cancellation_during_a_paused_destruction_of_another_key_keeps_one_log` found a log with 2 heads,
and `cancellation_overrides_no_lock_of_another_key` failed too. It was undone.

**Why no rule closes both.** The voters have the same lock whether its command has died, or is paused with a certificate. `key enable` can do three things with it:

| Choice | Result |
|---|---|
| Finish it | Another key is destroyed unasked |
| Override it | A paused command delivers a second entry for that index: case 2 |
| Wait | The key stays disabled: case 1 |

Disabling the other key would make the lock harmless, but cancels a destruction that a quorum has approved, and that this command's approvers did not name.
An enabling without a commit would change which records a node takes (T12), and nodes of 0.2.0-alpha.4 would refuse it.

**Tests.** The expected failures are `cancellation_enables_its_key_beside_a_failing_lock_of_another_key` and `cancellation_during_a_paused_destruction_of_two_keys_keeps_one_log`.
`failing_lock_of_another_key_holds_back_no_cancellation` required the disabled key. It now requires the cancellation, and an error that names the lock unless the key is enabled.
