# Stalled ECDSA sessions blocked other requests for 2 s

A model tester suspected it by reading. In the simulator, a key's only two other signers could not reach each other, and the requests
behind the first window were refused as `overloaded`.

**Cause.** A request released its slot only if its signers were silent to the coordinator.

**Fix.** It also does so once two responsive signers have awaited each other for 100 ms and no untried pair remains.

**Wrong guess.** The first fix also released the slot of a request that only lacked a token for its hedge. That hedge then waited behind the queue: a model
tester saw 1,177 of 30,000 batch items fail during a cut between two other zones, and 38 before that fix. By reading, the timeouts of stalled sessions also counted as a lack
of CPU, and a busy pair was never ranked lower. Any pair that a hedge overtakes now ranks lower. Counting those timeouts only under congestion [was wrong](slow-signers-signed-nothing.md).

**Test.** `overload::stalled_sessions_release_their_slots`, `overload::stalled_batch_item_hedges_ahead_of_the_queue`,
`connectivity::busy_signers_that_cannot_reach_each_other_rank_lower`.
