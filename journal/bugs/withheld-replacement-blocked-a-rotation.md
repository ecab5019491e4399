# A withheld replacement blocked a rotation and a revocation

A model tester restored all disks to a time before a replacement, a rotation and a revocation. No current operator could deliver the last two, and the revoked client signed.

**Cause.** The replacement was withheld because its old incarnation ran again. The rotation then needed a new commit, which only retired operators could sign.

**Fix.** See [one check for every route](../one-check-for-every-route.md). Partly open. Letting the replacement pass [fenced running holders](lost-policy-fenced-running-holders.md), and was undone. The file now keeps the rotation, which is delivered once the old incarnation stops. A failed commit is also reported beside withheld changes.

**Tests.** `lost_rotation_is_kept_and_delivered_once_the_replaced_node_stops`, and the expected failure `lost_revocation_holds_behind_a_withheld_replacement_and_a_rotation`.
