# Nodes that never held a key certified its erasure

**Found by** a model review of the cryptography, and reproduced in the simulator.

**Symptom.** A cancellation was on one holder that was cut off. A corrupt peer showed the others a certificate by 3 nodes of a retired layout. They suspended the key,
three successive replacements repaired no share, and after the cancellation the key was unrecoverable.

**Cause.** A certificate of any known layout counted. The threat model bounds the corrupt nodes only in the holder sets that a key has had.

**Fix.** `erasure/signers.rs`. A node takes a certificate, also one that it has assembled, only in one of these cases.

| Case | Why it is safe |
|---|---|
| The signers are holders in the newest layout, or in a version or row that the node knows | The key has had that holder set, or moves to it. So one signer is correct |
| The node has no entry, no task and a complete recovery, and has heard the key's holders | It has no share to keep or to repair. A false certificate only delays a move to it until the cancellation arrives, and the old holders keep their shares meanwhile |
| The node would vote itself | It has every fact that a correct signer attests |

The fix only refuses certificates, so nothing is erased or suspended that was kept before. Erasures still end: while all holders are up, each reaches the third case.
A node passes on the certificate itself, never a new signature, so the second case makes no false one acceptable to others.

| Option | Result |
|---|---|
| Only active layouts and nodes that are not removed, as the review proposed | Insufficient: the test also fails with an older layout that is still active |
| Holders vote again after each retirement | Not built. Three new holders would have to count another period and poll meanwhile, and a vote on the word of a certificate would turn a false one into a true one |
| Only current incarnations | Not built. After 3 replacements no certificate would count, and `replacements_inherit_the_certificate` needs one |

**Limits.** Fenced incarnations of the right node IDs still count, as in a settle certificate. A certificate that 0.2.0-alpha.4 has stored is not examined again.

**Cost.** A node that is restored from two layouts ago, and from before the schedule, keeps its share of a destroyed key for one period.

**Tests.** `erasure::nodes_that_never_held_a_key_certify_no_erasure` failed before the fix. `certificate_of_an_intermediate_layout_ends_a_restored_share` covers the other two cases.

**Correction.** These cases show that one signer is correct, but not that the holders have counted the waiting period. That needs [a further condition](successor-counted-the-period-for-holders.md).
