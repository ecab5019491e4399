# A name returned its destroyed key while a holder was down

**Found by** a model tester. With one holder stopped, a read by ID failed with `key_disabled`, but a read by name and `get_or_create_key` returned the key.

**Cause.** The status was checked only for requests that contain a key ID. The name of a destroyed key was refused only after the erasure, which a dead holder delays.

**Fix.** `send_response` checks the status of each key that a node returns, as a holder or as an entry node. That also covers the repetition of an unnamed creation.

**Test.** `erasure::name_of_a_destroyed_key_is_refused_before_the_erasure` failed before the fix.
