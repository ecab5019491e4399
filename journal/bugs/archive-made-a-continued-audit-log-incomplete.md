# An archive made a continued audit log count as incomplete

**Found by** a model tester's fuzzer. Three nodes kept their audit directories, and were replaced just after a rotation. `audit query` exited with 4 although it had all their lines.

**Cause.** An archive has no ring, so it lacks the end after its last checkpoint. That matters only if no directory has a later checkpoint of that signer, or the same one and the end.
The checkpoints before and after a rotation can have the same millisecond. The live directory then had no later one, and its own end counted only for the replacement's key.

**Fix.** Where the signer of a directory's checkpoints changes, the former signer's end is complete, unless the start has [marked a missing ring](start-hid-a-missing-audit-ring.md).

**Test.** `query_accepts_logs_that_replacements_continue_after_a_rotation`. It gets equal times from copies without a ring, and checks that those alone still give exit code 4.
