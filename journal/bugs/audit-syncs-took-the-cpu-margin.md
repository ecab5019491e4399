# A write and a sync for each signature took the CPU time that a zone's rebuild needs

**Found by** the [measurement](../cost-of-signing-fixes.md) of the fix that [syncs audit events](power-loss-lost-audit-events.md).

**Symptom.** Without AVX-512 IFMA, `zone-rebuild-burst.toml` had 7,184 to 13,461 late requests instead of 41 to 330.

**Cause.** A fast disk finishes each sync before the next event, so nothing was batched. In a profile of that scenario, the two audit threads of 48 nodes took 2.6 of the
nodes' 9 cores, mostly in context switches. The disk received 40,000 writes per second.

**Wrong guess.** I had expected the wait for the sync to shrink the coordinators' windows. But with each sync delayed by 10 ms, on a memory file system, the scenario passed, and a signature
took as little CPU time as at b1e4f9b (2,725 and 2,770 µs, one run each). With 30 ms, 457 requests were late.

**Fix.** The audit thread starts a batch at most every 10 ms. The two threads then took 1.3 cores.

**Still open.** Without IFMA, the scenario [still fails](../cost-of-signing-fixes.md#with-batches-of-audit-events) as badly as before this fix, so this was not the whole cause.

**Cost.** A signature waits up to 10 ms longer at its signers, and again at its coordinator. An idle node does not wait.

**Undone.** The change is b561619. A [comparison](../cost-of-signing-fixes.md#with-and-without-the-batches) showed more late requests with it.
