# `cluster sync` missed an outranked revocation after an added permission

**Found by** a model tester.

**Symptom.** A client was revoked with a cluster file that lacked three changes: an added permission, a revocation and a new enrollment.
`cluster sync` exited with 0, and the client signed.

**Cause.** The [check](sync-hid-an-outranked-restriction.md) took any record with the next sequence number for the end of the revocation. Here that record was the other revocation.

**Fix.** Only a record that grants something, or schedules a destruction, can end a restriction.

**Test.** `sync_reports_a_revocation_that_an_earlier_enrollment_outranks`.
