# Listings exit with 3 after the lifting of an omitted restore

**Found by** a model tester, and reproduced: a restore ran, a rotation omitted its change, and `operator lift --accept-key-loss` discarded that.

**Cause.** The restored keys name the lifted layout, so no node can verify them. A listing is complete or fails (S7).

**Result.** No change. A second restore works without the listing, and in the reproduction all keys then signed and were listed again. Leaving the keys out of the
listing would be a wrong answer.

Any key that was created in a lifted layout has that effect. Listing it would make nodes and clients accept a layout, and signers, that the operators have discarded.
An adoption or the key's destruction also ends the failure (`listing_omits_a_key_of_a_lifted_layout_only_after_its_destruction`).
`listing_succeeds_beside_a_key_of_a_lifted_layout` is expected to fail.
