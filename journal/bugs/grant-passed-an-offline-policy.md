# A grant passed a withheld offline policy

A model tester let an offline policy expire. `cluster sync` committed the later offline enrollment, and its client signed without a co-signer.

**Cause.** Only policies that an entry lists withheld later changes.

**Fix.** Submission times order the changes that the log does not order. See [one check for every route](../one-check-for-every-route.md).

**Tests.** `grant_that_follows_an_expired_offline_policy_is_withheld`.
