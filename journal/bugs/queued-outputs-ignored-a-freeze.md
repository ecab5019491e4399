# A node released shares and signatures for up to 3 s after a freeze

**Found by** a model tester.

**Symptom.** With 3 stalled audit volumes, 24 of 24 signatures arrived 2.1 s after all 5 nodes had stored a freeze.

**Cause.** A signer authorized its part before the wait for the audit log, and never again. The fix in `late-audit-log-was-bypassed.md` raised that wait from 100 ms to 3 s.
Revocations, expiries, policies, disabled keys and exported dealings had the same gap.

**Fix.** Each part, signature and dealing carries a guard with its request, and with the state digest and time of its authorization (`release_guard.rs`). `Node::poll_action` repeats the checks if the digest differs or
100 ms have passed, and replaces the output with a refusal if they fail. A coordinator that has recorded its ECDSA part before the aggregation also checks again after it.

**Argument.** Every output leaves through `poll_action`, and a change is in the node's state before it is stored. So an output that follows a stored freeze sees another digest than any authorization before that freeze.
The guard only turns outputs into refusals that the same checks could have sent earlier, and the nonce is consumed either way. Peers choose the IDs of attempts and routes. If two pending outputs share one, neither
uses the other's request: any change refuses them with `unavailable`. An expiry is enforced at most 100 ms late.

| Option | Verdict |
|---|---|
| Refuse all waiting outputs at each change | It misses an expiry, and an unrelated change fails requests |
| Check every output twice | It repeats the lookups of policies and freezes for each healthy part |
| **Compare a digest and a time** | Chosen |

**Cost.** Not timed. Per output, one reference count and two comparisons; per signature, one map entry and, for ECDSA, one more check. The refusal leaves when the wait ends, not at the freeze.

**Tests.** `node_releases_nothing_after_a_restriction_that_arrives_during_its_audit_sync`, `freeze_stops_a_dealing_that_waits_for_its_audit_sync`, `unrelated_change_during_an_audit_sync_refuses_no_output`.
