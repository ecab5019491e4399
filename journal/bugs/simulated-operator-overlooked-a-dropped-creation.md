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
