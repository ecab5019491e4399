# Withdrawn claims of a complete inventory denied a key

**Found by** a model review of [an earlier fix](inventory-inherited-from-outdated-stores.md).

**Symptom.** Four restored holders found one key unrecoverable, and still answered `key_not_found` for another key whose last holder was down.

**Cause.** They had compared each other's inventories before any of them knew that it lacked a share. A denial used the most that a peer had ever claimed.

**Fix.** A denial also needs the claim in that peer's latest message.

**Argument (R8).** The condition only turns a denial into a retryable error, and only on a node that does not know all its keys and has not heard one of the key's holders.

**Open.** A replacement that inherited its inventory from such claims keeps it. A summary does not say whether a claim ends for an outdated store or for a pending repair,
so a revocation needs another peer format. `replacement_beside_three_restored_holders_omits_no_key` is expected to fail.

**Test.** `withdrawn_claims_of_a_complete_inventory_deny_no_key`.
