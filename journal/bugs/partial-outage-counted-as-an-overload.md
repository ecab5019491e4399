# The wait for a partial outage counted as one for an overload

**Found by** a model tester, also on 0.2.0-alpha.4. After two of three zones had paused for 5.5 s, 4,353 of 10,000 calls failed as `overloaded`, most of them before half of their timeout.
Beside 200 calls/s for keys without a quorum, 1,991 of 6,280 calls for healthy keys failed, with a median of 0.38 s.

**Cause.** A call waits for an overload to end for half of its timeout. That counted its whole age, except for [a first period with an unreachable node](overload-after-an-outage-failed-calls.md).
So one refusal of an old call was final, and the client took it for a sustained overload, in which the refusals of all other calls are final too.

**Fix.** A call adds up only the waits that end with `overloaded` as its latest error. One wait counts for at most 1.5 s, or 2.5 s in a batch: a node's queue and a backoff take about that long, and the rest is a pause.
While its key has fewer than 3 reachable holders, that sum is 0, and a refusal counts as `unavailable`. So it is never final, and neither starts nor prolongs a sustained overload. [A partitioned client](partitioned-client-never-shed-calls.md) is exempt.

| Rejected | Why |
|---|---|
| Counting from the first `overloaded` | The remaining nodes refuse during the outage too, and the client can pause after that refusal |
| Only pausing the sum without a quorum | The first version. The time before the client noticed the outage still counted, so calls failed 3.8 s after its end instead of 5 s |
| Restarting the count at each `unavailable` | One node that always answers so would hide a real overload |

**Result.** With 9 nodes and the client on 3 cores of a very busy machine, 0 of 4,000 calls failed at 400/s, instead of 2,249. The calls for healthy keys had no failure either.
At 1,000/s those cores need over 5 s for the backlog, and some calls reach their timeout. That is a sustained overload: from about 5 s after the outage on, 1,643 and 2,643 of 10,000 calls were refused, also younger ones.

**Cost.** One selection of holders for each check of a late call. A call for a key without a quorum ends at its timeout, and no longer sometimes at half of it. With a timeout under 3 s, one refusal after a pause can still be final.

**Tests.** `short_overload_after_a_partial_outage_fails_no_call`, `refusals_during_a_partial_outage_shorten_no_later_wait`, `pause_of_the_client_during_an_overload_fails_no_call` and `key_without_a_quorum_fails_no_burst_of_another_key`.
