# The throttle's minimum saturated a growing cluster

**Found** by a model developer, in profiles of a scaled `scenarios/large/growth.toml`. Signing collapsed 8 to 11 s after the addition, before any disk was lost. With 48 + 48 nodes on 16 cores,
4,747 of 35,936 requests failed, and the moves kept running beside requests that took 20 s.

**Cause.** After 8 s of waits for a core above 100 µs, the throttle took other programs for the cause, and raised its minimum to 3/8. That is 900 moves per second, or about 17 cores.
Signing alone can cause such waits. The overload then confirmed the assumption, so it did not end.

**Fix.** The 8 s start again after a signature of over 100 ms and 3 round trips, and once the wait has doubled to over 400 µs since the minimum began to rise.

Wrong guess: that the first condition suffices. Every node still signed within 20 ms while the clients on the same cores starved. The duration now includes the client's earlier attempts too.

**Cost.** While signatures stay that slow on a busy host, moves stay at 1/32 of their rate.

**Tests.** `lasting_wait_raises_the_share_only_while_signatures_are_prompt_for_their_links` and `raised_minimum_ends_once_it_saturates_the_machine` in `rules::growth` fail without their conditions.
