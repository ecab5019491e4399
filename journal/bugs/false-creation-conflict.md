# One corrupt holder caused a false `creation_conflict` (L2)

**Found by** a model review. The threat model listed it, and the simulator excused it.

An entry node that lacked the key passed on one holder's `creation_conflict`. The client then discarded the request ID of a key that existed.

**Cause.** An abandoned creation has at most 2 shares, so this code was exempt from the 3 votes that every other final error needs.

**Fix.** It needs 3 votes too. A holder that lacks the creation votes if it has verified the certificate and found that no holder may release it. The simulator has no exception any more.

**Cost.** A conflict takes 2 more forwards. One that only a holder's memory of its confirmation supports is retryable through other nodes.

Test: `corrupt_peers::two_holders_cannot_cause_a_creation_conflict`.
