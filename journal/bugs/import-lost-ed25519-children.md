# An import could not keep the children of an Ed25519 key

**Found by** a model review (CR 4). A key that was imported into another cluster could not sign for its earlier deposit addresses.

**Cause.** The manifest refused an Ed25519 `chain_code`, since that of SLIP-10 gives other children here. The default depends on the cluster ID.

**Fix.** It is accepted with a checked child, which a chain code of another derivation fails.

**Test.** `ed25519_key_keeps_its_children_in_another_cluster`.
