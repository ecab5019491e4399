# After a rollback, the next change finished an interrupted finalization

A model tester interrupted `cluster finalize-upgrade`, rolled all nodes back, and revoked a client. That command committed the finalization, and every node stopped signing.

**Cause.** A lock got none of the version checks.

**Fix.** See [one check for every route](../one-check-for-every-route.md). `cluster status` also names the lock. The check is in the command, so one of 0.2.0-alpha.4 still has the bug: after a rollback to that release, keep the newer command, or override the lock first.

No change can fix that: after the rollback, the command and every node run the released code.

**Tests.** `locked_finalization_of_another_release_is_not_finished`, and the expected failure `previous_release_finishes_no_locked_finalization_after_a_rollback`.
