# A withheld replacement blocked a rotation and a revocation

A model tester restored all disks to a time before a replacement, a rotation and a revocation. No current operator could deliver the last two, and the revoked client signed.

**Cause.** The replacement was withheld because its old incarnation ran again. The rotation then needed a new commit, which only retired operators could sign.

**Fix.** See [one check for every route](../one-check-for-every-route.md). Such a replacement passes if it loses no key. A failed commit is also reported beside withheld changes.

**Tests.** `lost_rotation_and_revocation_are_delivered_behind_a_replacement`.
