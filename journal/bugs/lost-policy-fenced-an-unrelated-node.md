# A lost policy fenced a node that it did not need

A model tester restored all disks to a time before a policy and three replacements. `client revoke` fenced two running nodes, and left each key 3 shares.

**Cause.** The waiver for a lost policy applied to all lost entries, also to later ones.

**Fix.** The waiver is removed. See [one check for every route](../one-check-for-every-route.md).

**Tests.** `lost_grant_is_delivered_only_with_its_expired_policy` shows that no policy waives the check.
