# A destroyed named key can be imported under another name (open)

**Found by** a model tester. The import needs the quorum and the private key, but no command mentions the destruction.

**Cause.** After the erasure, the cluster state has only the key ID. Its seed hashes the name, and its fingerprint hashes the public key together with the name.
So without the old name, no check can link that ID to a row of a manifest.

**Options,** none of them built:

| Option | Why it lost |
|---|---|
| The destruction also disables the ID that the key would have without a name, so that imports refuse it | Operators correct a name in just this way, which `destroyed_key_with_the_same_public_key_does_not_hide_its_successor` requires. A live duplicate can also have that ID |
| Every import warns once any key is destroyed | That shows the approvers nothing about their manifest |
| The destruction records the hash of the public key | This would work for later destructions. It needs a new record type, and the permission `read` for `key destroy` |

**Expected failure.** `import_under_another_name_mentions_the_destruction_of_its_public_key`.
