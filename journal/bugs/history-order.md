# `cluster history` had a wrong order and invented effects

**Found by** two model testers. Freezes came directly after the genesis. Changes of release 0.1.0 came in the order of their digests, and a
drain read "Node 2 joins".

**Cause.** The only sort key was the submission time, which neither kind has. A layout was compared with the newest one printed so far.

**Fix.** Changes are ordered by operator link, then after those that they replace, lift or retire, and only then by time. A freeze has its own
time. A layout is compared with its predecessor, and a note says when times are missing.

**Tests.** `history::freezes_are_in_the_order_of_their_times` and `history::changes_without_a_time_follow_those_that_they_replace`.
