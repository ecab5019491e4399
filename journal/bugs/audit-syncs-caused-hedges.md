# A coordinator took its signers' audit syncs for a cut link

**Found by** a model, while it searched for the cause of the [late requests](../cost-of-signing-fixes.md) of `zone-rebuild-burst.toml`.

**Symptom.** In the simulator, with each fragment delayed by 30 ms and no fault, 600 ECDSA requests took 971 attempts. `node preflight` accepts syncs of 50 ms.

**Cause.** A signer's timeout follows its first responses. Those of ECDSA do not wait for the audit log, but the fragments
[now do](power-loss-lost-audit-events.md). Above 20 ms, every attempt was overdue, was hedged, and suspended five-holder ECDSA.

**Fix.** The coordinator adds the recent wait for its own log, at most 100 ms, to the timeout of the last phase. No peer can raise that value, and a single slow
signer is still hedged around.

**Cost.** A coordinator with a slow volume hedges a fault in that phase so much later. One whose volume is faster than all others still hedges.

**Wrong guess.** It is not the cause in `zone-rebuild-burst.toml`, which fails as before.

**Tests.** `slow_audit_volumes_cause_no_hedges` and `reports_the_longest_wait_of_each_sync_once`.
