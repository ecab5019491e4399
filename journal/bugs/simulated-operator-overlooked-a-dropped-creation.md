# The simulated operator overlooked a dropped creation

**Problem.** Seed 1000130048784 at 487fe3c5 failed P6: after 160 s, a node still reported an unsettled creation as `blocked` by a dead holder.

**Wrong guess.** We suspected that `is_complete` was a wrong answer. It is not: R8 counts only settled keys.

**Cause.** The key was a symptom. A removal of the dead node would have ended the wait, but the guard refused the retirement, because 4 other nodes could share an unknown key with it.
The simulator had replaced 2 of them and restored one. From the fourth it had erased a prepared creation, to imitate its timeout. That node repaired the creation later, which it cannot
tell from running on an old backup. The guard was right, and the simulated operator did not count the erasure as damage, so it never passed `--accept-key-loss`.

**Decision.** The erasure counts as damage. No check changed, and the seed passes at its commit with that line. A model tester read the change.
A real node whose prepared share times out, and which repairs it later, also counts as outdated until it has heard all peers, so the same refusal can happen in production.

**Not changed.** A holder does not count itself among the 3 that lack a creation, so 3 such holders beside a dead one say `blocked`, while the holder of the share says `abandoned`.
That delays nothing, and counting itself would let a blank node call a key abandoned on the word of 2 corrupt holders.

## The fix in the product

The decision above weakened the simulator, and left a retirement that demanded `--accept-key-loss` without a risk.

**Fix.** Only the repair of a settled version, or an unrecoverable key, now marks a store as outdated. The simulator again counts no dropped creation as damage.

**Argument.** A version settles only after all 5 holders have committed it, so its absence proves that the disk has lost something. A correct disk can lack any other version, since a prepared share times out.
A restored node that lacks only unsettled versions now looks like one that lacks nothing, which no rule could detect before either. The release of an abandoned creation keeps the wider condition.

**Test.** `dropped_creation_needs_no_acceptance_of_key_loss` is the former `dropped_creation_counts_as_damage_for_a_retirement`, which asserted the refusal.
