# One client could fill the audit volumes and stop all signing

**Found by** a model review, and reproduced with real processes: after one client's batches, another got `cannot write its audit log`.

**Cause.** Every new signature must be logged, and nothing limited how much of the volume one client used.

**Fix.** A node refuses a client whose events of about the last day exceed the remaining space. The count is capped by the size of the log, so
archiving lifts it. The events of creations and refreshes name no client, and share one quota.

| Rejected option | Reason |
|---|---|
| A fixed rate per client | No default suits both one large client and many small ones |
| A client's total since the start | A short flood would stop the client that has logged most over months |

**Wrong guesses,** found by a model tester. Every dealer checked the shared quota, but announced nothing, so one small volume stopped most creations. Checking it only at
the coordinator let a client fill 4 volumes through a fifth node. Now every holder checks it, and its status tells clients to avoid it. The
quota also applied while archiving worked, and on a very small volume prevented the rotation that would have freed space.

**Cost.** A client is slowed from one day before its own events would fill the volume, 6 days after the alert. A flood still took 63% of the remaining
space per day, until [a later fix](flood-took-the-audit-volume-in-steps.md). No rule makes a finite volume last.

**Tests.** `one_client_cannot_use_the_audit_space_of_another` and `flood_is_refused_before_a_client_that_has_logged_more_over_a_month`.
