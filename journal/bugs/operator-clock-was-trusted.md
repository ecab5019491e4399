# An operator's wrong clock ended a waiting period, or hid a client key

**Found by** a model tester.

| Clock | Effect | Fix |
|---|---|---|
| 31 days slow | A schedule's 30 days had ended, and the shares were erased within 6 s | A schedule is refused if it has expired by the median of the nodes' clocks |
| 2 hours fast | `freeze client NAME` and `client revoke NAME` skipped the old key of a rotation as expired | Both cover every unrevoked key of the name |

The period begins at the schedule's expiry, so that one comparison bounds every offset. Refusing all commands from a wrong clock was
rejected, because it would hold back a freeze.

**Cost.** A freeze by name signs once more for each expired key that was never revoked.

**Tests.** `weakening::schedule_from_a_slow_clock_is_refused` and
`weakening::freeze_and_revocation_from_a_fast_clock_cover_the_old_key_of_a_rotation`.
