# The gateway reported a frozen key as a missing permission

**Found by** a model tester. `Sign` gave `AccessDeniedException`, and `GetPublicKey` gave `DisabledException`.

**Cause.** The cluster has one error code for a frozen client and a frozen key.

**Fix.** `Sign` tells them apart by the current cluster state, as it does for the states behind `key_disabled`.

**Test.** `test_frozen_key_is_disabled_in_every_operation`.
