# `unfreeze --all` advised revoking the new client key

**Found by** a model tester. After that revocation, the replaced key signed.

**Cause.** The key with the later expiry counted as the successor, but a new key can expire within the overlap.

**Fix.** The order of the records in the rotation decides.

**Test.** `unfreeze_names_the_replaced_key_although_its_successor_expires_first`.
