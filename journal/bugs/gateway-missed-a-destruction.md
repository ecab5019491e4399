# The gateway reported a destroyed key as pending deletion

**Found by** a model tester. For up to 5 s after `key destroy`, `Sign` gave `KMSInvalidStateException` instead of `NotFoundException`.

**Cause.** After `key_disabled`, the gateway read the key to fetch the change that it lacked. The read of a destroyed key is refused, and fetches nothing.

**Fix.** After a refused read, it merges the states of 3 nodes. That also covers a client without the permission `read`.

**Test.** `test_destroyed_key_is_not_found_before_the_periodic_merge`.
