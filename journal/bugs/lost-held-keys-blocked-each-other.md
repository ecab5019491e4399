# Lost held keys of two archives blocked each other's restore

**Found by** a model tester, as a regression of [the fix for held keys](held-key-escaped-a-lost-duplicate.md). Two archives each had a key with a policy, which lost all its disks before `restore enable`. Both proposals exited with 4.

**Cause.** Each key could be the other's duplicate, and a plan always took over a hold, so that it could enable the key.

**Fix.** A lost held key with a restriction of its own returns without that takeover. It then shows its public key, so the other archive gets an ordinary plan. A further plan for the first archive enables the key.

**Argument (P10).** The plan writes no hold and no enabling for the key, and `restore enable` skips it. The key returns under its ID with the status that it had before the loss.
A plan that can enable it still needs every restricted key to be visible. The first plan's `restore enable` works as it did before and during the loss. Only restricted keys block others, so each such plan removes one blocker.

**Rejected.** Exempting held keys drops a disabling. Recording each held key's public key in the cluster state would not help the plans of 0.2.0-alpha.4, and doubles a change.

**Cost.** One more proposal, without new dealings.

**Tests.** `lost_held_keys_with_policies_of_two_archives_get_a_plan`, and `lost_held_duplicates_of_two_archives_get_both_policies`.
