# Lost keys of two archives blocked each other's restore

**Found by** a model tester, as a regression of 1b8676b5. A cluster had keys of two archives, and lost one disabled key of each. Neither archive restored anything.

**Cause.** A lost restricted key that the archive lacks [may be a duplicate of any key](restored-key-escaped-an-unseen-duplicate.md), so it stopped all of them.

**Fix.** It no longer stops a key that the cluster has had and lost. That key returns under its ID with the restrictions of that ID, so it can sign nothing that it could not sign before the loss. New keys still wait, as do all keys while holders are silent.

**Test.** `lost_key_returns_beside_a_lost_disabled_key_of_another_origin`. `restore_keeps_the_disabling_of_an_unresolved_duplicate` checks that a new key gets no plan.
