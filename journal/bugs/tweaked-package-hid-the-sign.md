# A Taproot row with a chain code passed with `02` and failed with `03`

**Found by** a model tester. For a tweaked key package, the right row of an odd key was refused as negated. The "corrected" row passed, with other children.

**Cause.** BIP 86 tweaks the even key, so removing the tweak always gives shares of `02…`. The check of the sign then proves nothing.

**Fix.** The dealer refuses such a row unless it has a checked child, with either first byte.

**Test.** `tweaked_package_with_a_chain_code_needs_a_checked_child`.
