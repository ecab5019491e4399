# A restored key escaped the restriction of an unseen duplicate

**Found by** model testers. With 3 nodes down, a key escaped the policy of the namespace that had its public key (`backup/15`). It also escaped the disabling of a duplicate that had lost all 5 disks.

**Cause.** Only a key with its own restriction and silent holders counted as a possible duplicate.

**Fix.** `backup/hidden.rs` collects every restriction whose keys are not all visible, and a proposal from another cluster then plans no key that could inherit it:

- a policy or a freeze of another namespace, while the listing fails or silent holders hide a key;
- a restricted key with silent holders, as before;
- a restricted key that only the catalog knows, unless it is a key of this archive, or the cluster has never had an import.

**Cost.** The last case also stops an unrelated restore, until that key is restored, imported, destroyed or enabled. Its ID hashes its name and descriptor, so nothing shows its public key.
Keys that the cluster has had and lost [are exempt](lost-keys-of-two-archives-blocked-each-other.md).

**Test.** `no_key_arrives_while_the_keys_of_a_restricted_namespace_cannot_be_listed` and `restore_keeps_the_disabling_of_an_unresolved_duplicate`.
