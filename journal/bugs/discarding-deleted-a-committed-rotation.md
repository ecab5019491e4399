# Discarding deleted the certificate of a committed rotation

A model tester restored all disks to a time before a destruction, a rotation and a revocation. After `cluster sync --discard-withheld`, no current operator could deliver the last two.

**Cause.** The command deleted every descendant of a withheld entry.

**Fix.** It refuses if a committed rotation, policy or cancellation needs such an entry. See [one check for every route](../one-check-for-every-route.md).

**Tests.** `lost_rotation_is_kept_and_delivered_once_the_replaced_node_stops`, `lost_grant_is_delivered_only_with_its_expired_policy`.
