# Queries timed out after 800 ms on any link

A model tester noted it from reading. In the simulator, with a round trip of 2 s, repairs finished, but 3 of 20 lost keys were still
`blocked` after 120 s, so the recovery never completed. Round trips of 0.7 and 1 s passed.

**Cause.** A query ended 800 ms after the last answer to any query, and later answers were dropped.

**Fix.** It waits at least 1.5 round trips of its most distant holder, up to 3 s. A first round still waits at most 800 ms for the last holder.

**Cost.** A peer that delays its heartbeats' echoes can prolong a repeated query from 800 ms to 3 s.

**Test.** `recovery_ends_although_a_round_trip_exceeds_the_answer_timeout`.
