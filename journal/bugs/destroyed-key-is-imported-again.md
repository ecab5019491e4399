# Open: a destroyed named key can be imported under another name

**Found by** a model tester. No command mentioned the destruction. The import needs the key's source and the operators' quorum.

**Cause.** After the erasure, only the key's ID remains. It begins with a hash of the name, and does not show the public key without that name.

A refusal is no fix: destroying a key and importing it again is the only way to correct its name, which `destroyed_key_with_the_same_public_key_does_not_hide_its_successor`
requires. A warning needs the public key in the destruction's record, which changes the stored format. Operators' commands have no client key with which to read it, and earlier destructions would still lack it.

The present format allows two options, and neither was built. A destruction could also disable the ID that the key would have without a name, but that is the same refusal, and a live duplicate can have that ID.
Every import could warn once any key is destroyed, which shows the approvers nothing about their manifest.

The expected failure is `import_under_another_name_mentions_the_destruction_of_its_public_key`.
