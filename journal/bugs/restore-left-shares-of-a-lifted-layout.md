# A restore left the shares of a lifted layout (X3, T6)

**Found by** a model tester, on real nodes. The operators lifted a drain and restored its keys. Listings, exports and `layout retire` still failed.

**Cause.** A node that held a key only in the lifted layout asked the other holders, but they answer only the holders in known layouts. It kept its version for good.

**Fix.** A holder answers the holders in a lifted layout once its own version is in a higher layout.

**Cost.** Such a node learns the key's record, like a holder in a retired layout.

**Test.** `restore::one_restore_brings_back_the_keys_of_lifted_layouts`.
