# `import run` failed imported keys on a slow cluster

**Found by** `wrong_share_or_restarted_holder_fails_only_its_own_keys`, now and then. Six copies on one core failed in 10 of 12 runs.

**Cause.** Up to 4,096 challenges shared one timeout of 10 s. Starved nodes signed most of 60 within it, and the others were reported as failed.

**Fix.** Imports and challenges with a retryable error are repeated while each round has a success.

**Cost.** A key whose holders are down fails after one more timeout.

**Test.** `slow_cluster_finishes_every_item_that_can_succeed`.
