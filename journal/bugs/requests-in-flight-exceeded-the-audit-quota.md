# Requests in flight exceeded the audit quota

**Found by** CI: `one_client_cannot_use_the_audit_space_of_another` failed in about 1 of 36 runs. After one client's flood, `key create` found no 5 usable nodes.

**Cause.** A node checked the quota only when it admitted a request, against the events that the audit thread had written. A node just below the quota thus admitted
a whole batch. Each item can add 2 lines, `authorized` and `signed`, so the batch of 100 took up to 250 KB, and not the 128 KB that the test's comment assumed.
One full volume leaves signing intact, and stops each creation among 5 nodes.

**Fix.** The event loop counts an event when it records it, and a signer checks the quota again before each event.

| Fullest log of 5 after the flood, KiB; the log is full at 480 | Runs | At a time | Failed | Minimum | Median | 90% | Maximum |
|---|---|---|---|---|---|---|---|
| Before | 150 | 12 | 0 | 274 | 330 | 400 | 479 |
| After | 150 | 5 | 0 | 260 | 260 | 261 | 268 |

Both series ran on 16 cores with a load average of 90 to 250. The failure itself did not recur in 162 runs before the fix, so the evidence for the cause is this distribution and the matching symptom.

| Rejected option | Reason |
|---|---|
| A quota of a third of the space | The overshoot still grows with the batch and with the delay of the audit thread |
| Only count earlier | A batch is admitted before its signature is verified, and so before its first event |
| Count at admission | An unverified request could then use another client's quota |

**Wrong guess.** The quota of dealings was not involved.

**Cost.** The event loop takes one mutex per event. Near the quota, an attempt can fail retryably after its `authorized` event.

**Tests.** `client_that_exhausts_its_quota_after_admission_adds_no_event` and `unwritten_events_count_against_the_quota`.
