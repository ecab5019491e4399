# A second plan ignored the restrictions of keys that had arrived

**Found by** a model tester. A new cluster was restored from a copy with an older `cluster.json`, and then from the complete archive.
A destroyed, a disabled and a frozen key signed, and a policy was missing.

**Cause.** The selection skipped intact and destroyed keys before it read their restrictions.

**Fix.** The proposal disables such a key or sets its policy, also if no key needs a plan. It does not repeat a kind of restriction that the key has had in this
cluster, since its operators may have ended it. A destroyed key is only disabled: an archive must not erase a share.

**Limit.** A freeze of the old cluster or of a namespace does not reach keys that are already enabled, because a migration normally ends with one.

**Test.** `second_plan_restricts_the_keys_that_an_outdated_copy_has_restored`.
