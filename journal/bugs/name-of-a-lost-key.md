# The name and the request ID of a lost key got retryable errors for good

A model tester lost 3 of a key's disks. By ID, signing failed with `key_unrecoverable`. By name, a read got `unavailable`, and a repeated
creation `version_conflict`, with all nodes up.

**Cause.** The replacements looked for an unrecoverable task only by key ID, so they gave no vote for a name or a seed.

**Fix.** They find the task by its seed. A read gets the record with the status `unrecoverable`, and a creation `key_unrecoverable`.
A replacement can have that record from a single peer, so `NameVotes` counts its vote only toward the same status.

**Test.** `lost_key_is_unrecoverable_by_id_name_and_creation_request`.
