# Requests for lost keys consumed VOLEs

`small/three-disks.toml` showed it on 8 cores. In the simulator, 20 requests for a lost key started 120 attempts.

**Cause.** Each request asked the blank holders again, twice, and each attempt took VOLEs before the refusal.

**Fix.** Once 3 holders have answered that they have no share, the coordinator caches that for 20 ms, doubling up to 1 s. A new version or a peer's
restart ends it. Fewer than 3 refusals are not cached, because a repair can outdate them at any time.

**Limit.** The cache is per key, so the first request for each lost key still starts 6 attempts. The scenario was not measured again.

**Test.** `overload::requests_for_a_lost_key_start_few_attempts`.
