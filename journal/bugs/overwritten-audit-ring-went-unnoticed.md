# An overwritten audit ring went unnoticed

**Found by** a model review.

**Symptom.** A crash after another process had overwritten `.ring` lost the events that the log had not synced.

**Cause.** The node compared only the inode.

**Fix.** An inotify watch reports another writer, as for the share file. The node then syncs the log and creates a new ring.

**Limit.** The audit thread looks every 200 ms under load, and inotify reports a writer only when it closes the file. Reading each record back would add a device read to every signature.

**Still open.** An overwrite and a power loss before the node can react lose the events. The attempts to prevent the overwrite:

| Attempt | Result |
|---|---|
| A write lease (`F_SETLEASE`), so that another open waits until the node has synced its log | While the holder does not run, the writer goes ahead after 45 s. `rm` does not wait at all. A reader, such as `audit query` or a backup, also waits, and would end the ring each time |
| Mode 0400 | Root overwrites it, and the directory's mode already keeps other users out |
| A second copy | A sync more for each signature, in a file that the same program can overwrite |

Only root and the node's user can write there, and they can destroy every durable copy on the host while the node does not run. The copies that they cannot reach exist already: those of the other 2 signers.

**Tests.** `overwritten_ring_has_changed`, and the expected failure `signature_survives_overwritten_rings_and_a_power_loss`.
