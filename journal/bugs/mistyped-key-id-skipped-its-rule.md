# A mistyped key ID skipped its rule

**Found by** a model tester. The co-signer accepted a `keys` entry with a wrong digit, so that key got a later rule, such as a laxer one for its namespace.

**Cause.** A key ID has no checksum, and the co-signer has no access to the cluster, so a start cannot tell.

**Fix.** A request proves its key IDs. The co-signer denies it if a rule lacks a signer's ID, but lists one with the same first or last 16 bytes that differs in at most 8 bytes.
Two real keys can share a seed, but not two thirds of a fingerprint.

**Undone.** The first fix also refused `keys = []`. A model tester found that this stopped a co-signer that 0.2.0-alpha.4 starts. Such a rule covers no key, as documented, and a generated file can have it:
`rule_with_empty_keys_covers_no_key`.

**Cost.** Two lookups for each signer and rule with `keys`.

**Limit.** Errors at both ends of an ID, and the ID of another key, are not detected.

**Test.** `mistyped_key_id_does_not_fall_through_to_a_later_rule`.
