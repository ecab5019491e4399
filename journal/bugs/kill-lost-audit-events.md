# Killing every node lost the events of completed signatures

**Found by** a model tester.

**Symptom.** 31 of 42,516 signatures that clients had received were in no log after all nodes were killed. With each kill directly after a
response, 300 of 300 were missing.

**Cause.** A signer sent its part at once, and its event waited 50 ms in memory for a batch.

**Fix.** The event loop queues each signature, part of one and exported dealing until the audit thread has written the events before it.
Other frames do not wait. The periodic sync has a thread of its own, so that it delays no write. Then 0 of 300 were missing.

**Cost.** Each turn of the event loop with an event costs a write and up to two wake-ups. Signing also waits for the syncs of a rotation.

[A later fix](power-loss-lost-audit-events.md) covers power losses and rotations.

**Tests.** `signature_is_in_three_audit_files_before_the_client_has_it` and
`outputs_wait_for_their_events_unless_the_oldest_write_is_overdue`.
