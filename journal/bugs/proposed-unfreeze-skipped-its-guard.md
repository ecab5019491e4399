# A proposed unfreeze revived a client key that was replaced since

**Found by** a model tester. `proposal submit` did not repeat the check of `unfreeze --all` for a successor.

**Cause.** The check was part of the command, because a change did not show whether its proposer had named the freeze on purpose.

**Fix.** The check is a precondition of every lift. `unfreeze DIGEST` shows its purpose by repeating the replaced key's grants, which the approvers see.

**Cost.** Like any change of permissions, that needs the answers of a majority of the nodes.

**Test.** `proposed_unfreeze_revives_no_key_that_was_replaced_since`.
