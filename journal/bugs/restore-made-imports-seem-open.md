# After a restore, completed imports seemed open

**Found by** a model tester (`backup/10`). After a restore into the same cluster, a named import was refused until the earlier imports expired.

**Cause.** The earlier imports count as complete once the imported keys are as many as all approvals name. A restored key added to the approvals, but was no further imported key.

**Fix.** A restore states how many of its keys the cluster has had before (`Annotation::ReturningKeys`), and those do not count. Each of them is a created key, or counts with the approval that first brought it, so the sum is still an upper bound.

**Rejected.** Leaving out all restores lets the keys of another cluster stand in for those of an open import. The custodians do not show whose archive it is, since two clusters can have the same ones.

**Cost.** A new record, which needs the cluster version 0.2.0-alpha.5. A restore before the finalization omits it, and so keeps the refusal. Approvers see the number, but cannot check it, like the rest of a restore's plan.

**Test.** `named_import_follows_a_restore_into_the_same_cluster`, which also checks that an open import still refuses.

## Before the finalization, no rule suffices

Compare two clusters. In the first, an import has delivered all its keys, and a restore has brought one of them back. In the second, the import still lacks one key, and a restore has brought an imported key of another cluster.
Both have the same number of imported keys, an import of the same size, and a restore that disables one imported key. An approval has only the Merkle root of its keys, and a key's record does not name its import.
So without the manifest, only a search over the subsets of all imported keys could tell whether the restored key belongs to the import. The second cluster must refuse (I3), and so the first does too.

The missing fact is what `ReturningKeys` stores, and nodes of 0.2.0-alpha.4 cannot read that record. `--earlier-manifest` supplies it instead.
Counting the created keys that the restore's change disables would cover only those, and is no bound: that change also restricts keys that have already arrived.

`previous_release_allows_a_named_import_after_a_restore_before_the_finalization` expects the failure.
