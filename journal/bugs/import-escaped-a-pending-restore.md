# A public key that was imported during a pending restore signed under two names

**Found by** a model tester. The imported key was disabled, and the restored one signed. No command warned.

**Cause.** Only `restore propose` looked for duplicates.

**Fix.** The plan lists the duplicates that its proposal saw. `restore open` and `restore run` fail a key by name if it has another duplicate, or if one has a restriction that
was not [carried over](restore-guessed-what-it-had-carried-over.md). A new plan restores it with that restriction.

A model tester then found three gaps, which are closed: a duplicate that was destroyed, and so no longer listed; one that was restricted between the run and `restore enable`;
and the policy or freeze of the duplicate's namespace.

**Why a restore cannot refuse every duplicate,** as I3 once demanded: the listed key can have another chain code, and so other children and addresses. The archived key would then be
lost although it was verified, against P9; see [that bug](conflict-kept-archived-keys-out.md).

**Tests.** `key_gets_the_disabling_of_a_duplicate_that_was_imported_after_the_proposal`, `no_key_arrives_beside_a_duplicate_that_was_disabled_after_the_proposal`,
`key_is_not_enabled_after_the_destruction_of_its_duplicate`, `key_gets_the_namespace_restrictions_of_its_duplicate`.
