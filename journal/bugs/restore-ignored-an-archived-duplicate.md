# A restore revived a public key that was restricted under a later name

**Found by** a model tester. A key was lost, imported again under another name, and then destroyed, disabled or given a policy. A restore enabled it under the first name.

**Cause.** Archived keys were joined only if their descriptors, and so their names, were equal.

**Fix.** They are joined by public key, and each gets the others' restrictions [once](restore-guessed-what-it-had-carried-over.md), with a warning.
A destruction disables the other key only if it is the later event, because operators also correct a name by destroying the key and importing it again.
A key has no creation time. But a key is lost only by replacing its holders, so the replacement of a signer of its certificate then precedes the destruction.

**Cost.** If one of two names of a public key was disabled on purpose, both arrive disabled.

**Test.** `lost_key_gets_the_restrictions_of_its_later_import_under_another_name`.
