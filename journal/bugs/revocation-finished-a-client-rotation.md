# `client revoke` activated a new key of that client

A model tester interrupted `client rotate`, and revoked the client by name. The revocation finished the locked rotation and exited with 0, and the new key signed.

**Cause.** A lock was not checked against the state, because it had passed against the same parents. An uncommitted revocation is no parent.

**Fix.** See [one check for every route](../one-check-for-every-route.md). The revocation outdates the lock, also if only the command's file has it.

**Tests.** `revocation_outdates_a_locked_rotation_of_its_client`, `interrupted_rotation_of_a_client_survives_no_revocation`.
