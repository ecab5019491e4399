# A longer route throttled a busy key

**Found by** a simulator test, which was an expected failure. After the round trip between a key's holders rose by 100 ms, its coordinator refused requests as `overloaded` for as long as 1,000 per second arrived.

**Cause.** The group's window took the rise for a queue and shrank. Its round trip may not rise while sessions are late, so it never recovered.

**Fix.** The window discounts a delay that remains after the slots in use have fallen by a third. A rise that shrinks the window by less is still a known issue. [client-admission.md](../client-admission.md#a-delay-that-is-no-queue) has the options.

**Test.** `longer_round_trip_causes_no_refusal_for_a_busy_key`.
