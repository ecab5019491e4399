# The name of a destroyed key was reported as free

A model tester destroyed a named key. Reading the name gave the final `key_not_found`, and creating it `key_disabled`.

**Cause.** Destruction erases the entry, and the read did not consult the status records of the name's seed.

**Fix.** Once the holders have denied the name, the entry node looks for a destroyed key with that seed, and answers `key_disabled`.
It does not look earlier, because a name can have a second, live key.

**Test.** `name_of_a_destroyed_key_is_not_reported_as_free`.
