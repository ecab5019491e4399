# An overwritten audit ring went unnoticed

**Found by** a model review.

**Symptom.** A crash after another process had overwritten `.ring` lost the events that the log had not synced.

**Cause.** The node compared only the inode.

**Fix.** An inotify watch reports another writer, as for the share file. The node then syncs the log and creates a new ring.

**Limit.** The audit thread looks every 200 ms under load, and inotify reports a writer only when it closes the file. Reading each record back would add a device read to every signature.

**Tests.** `overwritten_ring_has_changed`.
