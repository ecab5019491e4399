# A `zpub` was imported as `bip340`

A model tester filled the column `scheme` down. The import succeeded, and the cluster could sign for none of the wallet's addresses.

**Cause.** The version bytes of an extended key were discarded. **Fix.** With `bip340`, the manifest and the dealer accept only the versions of BIP-32.

Test: `input::import_sources::extended_key_of_another_address_type_is_not_imported_for_taproot`.
