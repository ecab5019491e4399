# A power loss kept a confirmed change or key, but lost its audit events

**Found by** a model tester.

**Symptom.** After a power loss 1 s after `client enroll` and `key create`, the new client signed with the new key, and no log had their events.

**Cause.** The store syncs at once, and the log at its next checkpoint. A first fix started a sync after these events, which left a window of about 400 ms, and any stall of the audit volume.

**Fix.** The storage thread writes these events to a ring in the data directory before each commit (`write_ahead.rs`). The next process logs what that ring has.
`version_settled` and `erased` describe a write that has succeeded, so the ring gets a copy when the write starts (`Action::AuditAhead`), and the log gets the event afterwards, as before.

**Argument.** A record carries the ID of its commit's last write. It is freed only after the node has handled that write's outcome, and a sync of the log has covered every event recorded until then.
So, from the finalization of directory format 6 on, from before the write until the log's sync, one durable file has the event. A replay skips a copy if the open file has the event with the same or a later time, and the file goes only after the next sync.

| Option | Verdict |
|---|---|
| Delay each acknowledgement until the log has synced | A stalled audit volume then stops changes and erasures (R10), or loses their events again. An unacknowledged write still loses its event |
| Log at a start what the store has and the log lacks | An erased key leaves no record, and the log's old files are archived |
| Put the events into the share file's batch | It saves the sync, but salvage, scrubbing and resealing all get a new kind of record |
| Log the event itself before the write | A failing store then logs erasures that did not happen, once per attempt |
| **A ring in the data directory** | Chosen |

**Cost.** One more synchronous write for each commit that has such an event, and a directory sync after a second without one. Signatures and repairs have no such event.
`key create --scheme ed25519 --count 60000` ran on 5 nodes, with ext4 and 3 cores, in this order. Other programs used those cores too, so the times resolve no difference of a few percent.
The new build also logs `dealt` for each creation.

| Build | Time, s | CPU time of the nodes, s | Load average of 32 cores |
|---|---|---|---|
| 144918aa | 74.2 | 195 | 111 |
| New | 74.9 | 205 | 96 |
| New | Ended by a timeout after 120, with about 57,700 keys | About 225 | Not recorded |
| 144918aa | 80.8 | 214 | 235 |
| New | 85.0 | 225 | 218 |
| 144918aa | 88.6 | 227 | 225 |

The [corrections of this fix](event-ring-missed-events.md) have a later measurement.

**Limits.** Before the finalization, no event has a copy. A crash between the two writes leaves the event of a write that the node repeats after its start. If no ring can be written, because of an error, a full volume or 65,536 commits during one stall, the commit goes ahead, since a full volume must not stop an erasure or a freeze.
The events of repairs, and the `dealt` of a node that then stores nothing, keep their window of about 400 ms. A helper must contribute with both volumes full or stalled (R10), so it can wait for neither.
A write ahead of `repaired_range` would add a sync to every commit of a rebuild.

**Why those limits stay.** An event survives a power loss only if some write of it has finished before its effect.

| Case | The writes that remain | Why none serves |
|---|---|---|
| A repair | The log, or a ring in the data directory | The helper would wait for a volume, which R10 forbids. A wait with a timeout delays each repair beside a stall, and still loses its event. A copy on a peer needs a new message |
| No ring can be written | The log, or the share file's batch | The log can be stalled too, and an erasure or a freeze must go ahead. The batch needs a new kind of record |
| Before the finalization | The same | The rings are part of directory format 6. After a rollback, 0.2.0-alpha.4 would neither log nor remove them |

**Tests.** `confirmed_key_keeps_its_events_after_a_power_loss`, which stalls all audit volumes, and `ring_keeps_an_event_until_the_batch_after_its_write_is_synced`.
The expected failures are `repair_keeps_its_events_after_a_power_loss` and `key_keeps_its_events_after_a_power_loss_without_a_ring_in_the_data_directory`.
