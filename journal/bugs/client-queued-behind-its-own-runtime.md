# A client without CPU time had no timely signature

**Found by** load runs in which the client shared saturated cores with the nodes. All its calls were late by seconds, and the nodes refused almost none.

**Cause.** The SDK had no limit on its open calls, so they waited in its runtime, in order of arrival.

**Fix.** While the runtime is behind and the calls are late, the excess waits before it is signed. [client-admission.md](../client-admission.md) has the measurements and the cost.

**Tests.** `burst_beyond_the_cpu_time_leaves_its_capacity_on_time_and_loses_no_call`, in which no call is on time without the fix, and `scenarios/large/ed25519-bursts.toml`.

**Since then,** the limit [has been removed](call-limit-collapsed-the-throughput.md), because it harmed loads that a client can carry. So this bug is open again, and its test is expected to fail.
