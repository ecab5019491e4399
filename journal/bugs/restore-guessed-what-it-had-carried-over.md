# A restore guessed which restrictions an earlier plan had carried over

**Found by** model testers, in the third round of finds in this logic. Each round was caused by [the patch before it](later-plans-guessed-the-newer-policy.md).

| Effect | Guess |
|---|---|
| A key signed despite an archived cluster freeze | Any ended freeze of the same target, even the one that a large restore needs, was the archived one |
| A key signed despite an archived disabling | Any ended disabling of the key was the archived one |
| After a second loss, an ended freeze disabled the keys again | Lost keys were not compared with the history of freezes |
| A later plan reserved the names of destroyed keys for good | A plan whose Merkle root matched none of 4 subsets had those keys |

**Cause.** The new cluster's history shows which kinds of restriction have ended, but not where they came from.

**Fix.** A restriction is identified by the digest of its change. A `carried_restriction` record, in the change that applies it, names that digest and the keys. A plan
applies exactly the pairs that no record names. The rule is the same for disablings, destructions, freezes and policies, for keys in the plan and keys that have arrived, and for
the restrictions of a duplicate. `RestrictionHistory`, the comparison of roots and the sequence step of 999,000 are deleted. Every doubt fails closed: without a record, the restriction is applied.

- If the new cluster has the same namespace or cluster freeze, the record names the namespace, so its size does not depend on the keys. A warning says that `unfreeze` ends both.
- Every plan records the destroyed keys. That record disables their new IDs with the rank of a first disabling, but is no status, so it reserves no name. It thus
  need not know whether another plan has them. It also stops a destroyed key that a later plan restores from an outdated copy.
- A waiting proposal is refused once the freeze on which it relies has ended, or a destroyed key has got a status that could outrank its record.
- A plan adds a policy without replacing the present ones. Approvers used to see "REMOVE the policy" once for each policy that the plan set again.

The first test of a freeze of more than 1,000 arrived keys found that the proposal exited with 1, "the cluster lists every archived key". It now exits with 4.

A model tester found three faults in the first version. A waiting proposal added a policy that another change had carried over or replaced meanwhile; it is now refused.
A layout change gave a destroyed key another ID than the recorded one; the equivalent IDs are now searched.
The custodians still required a restriction of another ID after its end; they now read the records too.

**Rejected.** Recording only digests: one change can restrict keys of which a plan, limited by `--namespace` or a gap, has only some. Comparing times: two clusters share no clock,
and the old one can freeze before the new one unfreezes.

**Cost.** A new record, which needs nodes of 0.2.0-alpha.3: about 90 bytes of cluster state for each restricted or destroyed key, and 130 for each change.
A restriction that 0.2.0-alpha.2 carried over, and that the operators ended, is repeated once.

**Tests.** In `restore_plans`, from `later_plan_applies_a_cluster_freeze_after_a_restore_under_a_freeze` on.
