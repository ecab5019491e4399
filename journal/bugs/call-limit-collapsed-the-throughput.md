# The client's limit on open calls collapsed a load that the client could carry

**Found by** a model tester with the Python SDK, before the limit was released. A client that was stopped for 20 ms of each 40 sent 1,200 ECDSA calls/s to nodes 60 ms apart, and stalled once for 0.4 s.
Of 16,800 calls, 5,872 took over 2 s; on 0.2.0-alpha.4 none took over 0.74 s. With a timeout of 30 s, the refusal of a standing backlog also failed 540 calls.

**Cause.** The window was the completion rate times 1.5 times the shortest call, and that rate is the window divided by the mean call. With calls of unequal duration, the window shrank to its minimum beside free CPU time, and its own queue kept it active.

**Fix.** The limit is removed, with that refusal. This also ends the delays that [stalled keys](keys-without-quorum-delayed-other-keys.md) caused.
[client-admission.md](../client-admission.md#the-limit-is-removed) says why no other rule replaces it, and what an overloaded client loses.

**Tests.** `one_fast_call_lowers_no_throughput_during_a_lag`: with the limit, 89 of the last 2,000 calls are on time. `stalled_keys_with_reachable_holders_delay_no_other_key_during_a_lag`: with it, 245 of 600 calls are late.
