# Idle nodes answered `overloaded` for a key whose signers were cut from each other

**Found by** a model review of changed tests: the new planner had undone [an earlier fix](stalled-sessions-kept-slots.md), and the test had been changed to expect `overloaded` for 39 of 48 requests.

**Cause.** The stalled sessions filled their group's window. A request that expired in that queue got `unavailable` only if the holders were silent to the coordinator.

**Fix.** It also does if the group has signed nothing for the latency target and two session times of its wait, while neither the coordinator nor a holder has a delay of 20 ms.
Only the error code changes. Releasing the slots again was not tried, since that had cost hedges their turn.

**Test.** `stalled_sessions_and_the_requests_behind_them_end` expects `unavailable` for all 48 again, and keeps its bound on the latency.
