# Stalled ECDSA sessions blocked other requests for 2 s

A model tester suspected it by reading. In the simulator, a key's only two other signers could not reach each other, and the requests
behind the first window were refused as `overloaded`.

**Cause.** A request released its slot only if its signers were silent to the coordinator.

**Fix.** It also does so once two responsive signers have awaited each other for 100 ms and no other attempt can start.

**Wrong guess.** Releasing it only when every pair had been tried missed the requests that had no token for a hedge.

**Test.** `overload::stalled_sessions_release_their_slots`.
