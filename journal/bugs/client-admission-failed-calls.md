# The client's limit on open calls failed calls that used to succeed

**Found by** a model tester with the Python SDK, before the limit of d8eb415b was released. On 6f5ce54e, none of these calls failed.

| Trigger | Failed as `overloaded` | Cause |
|---|---|---|
| All nodes are down for 5.5 s, and the client pauses for 30 ms now and then | 169 of 9,600 | One pause counted as a lack of CPU time, and a waiting call failed after half of its timeout |
| A round trip of 200 ms, such pauses, and one stall of 400 ms | 6,449 of 18,000 | The window held the calls of 100 ms, so it shrank to its minimum. Its own queue then kept it active |
| 14,000 calls at once | Up to 1,756, after 0.2 s | A waiting call needed one of the 8,192 permits of refused calls |

**Fix.** The limit refuses nothing: a call starts after half of its timeout at the latest. A sample of the lag counts as at most 10 ms, and the window holds at least the calls of 1.5 times the shortest recent duration.
The tester's script then had no failure in any of the three cases. [client-admission.md](../client-admission.md#the-limit-must-not-refuse) has the cost.

**Tests.** `lag_fails_no_call_during_an_outage_within_the_timeout`, `long_round_trip_keeps_its_throughput_after_a_stall`, `large_burst_beside_a_lag_loses_no_call`
and `sustained_lack_of_cpu_time_fails_no_call_that_fits_into_its_timeout`. Each fails without the fix.

**Since then,** the limit [has been removed](call-limit-collapsed-the-throughput.md).
