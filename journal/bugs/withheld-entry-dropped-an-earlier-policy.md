# A withheld replacement dropped an earlier policy

A model tester restored all disks. `cluster sync` committed a lost enrollment without the expired policy before it, and the client signed without its co-signer.

**Cause.** Only the withheld entry had a certificate, so the policy counted as uncommitted. Voters refused it as expired, and the entry omitted it silently.

**Fix.** See [one check for every route](../one-check-for-every-route.md). The policy is named as withheld, and so are the later grants. A first attempt delivered the policy without a commit, which the nodes refuse after its expiry. Entries without a certificate are no longer sent.
Keeping every certificate in the file would not suffice, since a file also gets entries from nodes, which drop them.

**Tests.** `lost_grant_is_delivered_only_with_its_expired_policy`, `grant_that_follows_a_withheld_policy_is_withheld`.
