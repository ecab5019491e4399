# One refusal after an outage failed a call before its timeout

**Found by** a run on 48 separate machines: after a power loss of all nodes, 480 requests failed, some before their timeout.

**Cause.** A call waits for an overload to end for half of its timeout, and that counted from its start. After an outage of 5 s, the first `overloaded` was final, and made the client refuse other calls too.

**Fix.** The wait starts when the call last found its node unreachable, before any such refusal. [A later fix](partial-outage-counted-as-an-overload.md) covers partial outages. [cluster-restart.md](../cluster-restart.md) has the other changes.

**Test.** `short_overload_after_a_long_outage_fails_no_call`.
