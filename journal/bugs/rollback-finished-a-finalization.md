# After a rollback, the next change finished an interrupted finalization

A model tester interrupted `cluster finalize-upgrade`, rolled all nodes back, and revoked a client. That command committed the finalization, and every node stopped signing.

**Cause.** A lock got none of the version checks.

**Fix.** See [one check for every route](../one-check-for-every-route.md). `cluster status` also names the lock. The check is in the command, so one of 0.2.0-alpha.4 still has the bug: after a rollback to that release, keep the newer command, or override the lock first.

**Open.** After the rollback, the command and every node run the released code, so only what this release stores can prevent it. A model review named two such forms of a finalization's lock. Neither was built, and both change the stored format.

| Option | Result |
|---|---|
| A lock that the older release drops | It ends this bug, but the voter then forgets a commit vote. The interrupted command can already have the certificate in its file, or on some nodes. The rolled-back voters then commit a sibling, so the log forks, and that finalization still stops them once it spreads |
| A lock on which the older release refuses to start | A real fix: no rolled-back node could finish the entry. But the rollback then ends with the first vote instead of the commit, until the newer release has overridden the lock and rewritten the record. A rollback is most needed when that release cannot run. It needs a new stored record, written before the finalization that permits new formats |

**Tests.** `locked_finalization_of_another_release_is_not_finished`, and the expected failure `previous_release_finishes_no_locked_finalization_after_a_rollback`.
