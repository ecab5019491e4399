# `unfreeze --all` revived a replaced client key after a freeze by name

**Found by** a model tester. The old key signed for the rest of its overlap.

**Cause.** Only an unfrozen key counted as a successor, but a freeze by name covers both.

**Fix.** A key of the same name that expires no earlier counts too, and `--frozen-by` has the same check.

**Test.** `unfreeze_revives_no_replaced_key_after_a_freeze_by_name`.
