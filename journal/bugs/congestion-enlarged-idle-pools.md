# Congestion enlarged idle pools of VOLEs

A model review found that the bound of `congestion_does_not_enlarge_idle_pools` had been raised from 40 to 440. The idle pools requested 280.

**Cause.** The round trip that sizes a pool followed queued heartbeats by 2 ms per second, also without any request.

**Fix.** It rises only while the pair has demand. The test has its bound of 40 again.

**Cost.** If a route becomes longer while a pair is idle, its pool adapts only once requests arrive.
