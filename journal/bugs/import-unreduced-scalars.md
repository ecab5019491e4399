# Ed25519 shares with 256-bit indexes were refused

A model tester dealt shares whose indexes exceed the group order, as 15 of 16 random party IDs do. `import run` refused them, and a clamped Ed25519 scalar too.

**Cause.** Dealers copied the bytes, and holders accept only canonical scalars. **Fix.** The dealer reduces both, and refuses an index that becomes 0. The check of the public key is unchanged.

Test: `input::import_sources::ed25519_indexes_and_scalars_may_exceed_the_group_order`.
