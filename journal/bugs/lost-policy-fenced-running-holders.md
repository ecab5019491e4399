# A lost policy let any command fence 3 running holders

A model tester restored all disks to a time before a policy and a replacement of 3 nodes. `cluster sync` and `client revoke` fenced the 3 running nodes, and keys stopped signing.

**Cause.** A lost replacement could fence a running node if that delivered a policy. Its old `AcceptKeyRisk` satisfied the check of 3 shares.

**Fix.** That waiver is removed, and so is that of a certified `AcceptKeyLoss`. The command exits with 1 and names the running node. See [one check for every route](../one-check-for-every-route.md).

**Tests.** `lost_grant_is_delivered_only_with_its_expired_policy`, `lost_acceptance_of_any_loss_fences_no_running_node`.
