# The ring in the data directory missed events in three cases

**Found by** a model tester, who stalled the audit volumes and cut the power. All are gaps in [that ring](power-loss-lost-the-events-of-keys.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After about 1,270 single refreshes, later versions and a disabling had no event | Each commit takes a block, so a ring takes 2,048 | A full ring gets a successor, and stays until the log has synced its events | `full_ring_gets_a_successor_and_stays_until_its_events_are_synced` |
| The finalization had no `change_accepted` | The audit writer learned the directory format only after the turn had submitted the write | It learns it before | `event_of_a_finalization_is_durable_while_the_audit_volume_hangs` |
| One unreadable block withheld all 35 events of a ring | The replay dropped the events of a file with an error | It logs them, and keeps the file | `start_logs_the_readable_events_of_a_ring_in_the_data_directory` |

**Rejected.** Refusing dealings once the ring is half full. A stalled node would deal for about 1,000 events instead of 32,768, and the erasures and versions of other nodes' dealings would still fill the rest.

**Cost.** A long stall takes up to 256 MiB of the data volume, of which the rings leave at least 8 MiB free. Each start can repeat the events of a ring that stays unreadable.

## The time of a bulk creation

`key create --scheme ed25519 --count 6000` ran on 5 nodes with 6 logical cores of a loaded machine. A node made 480 to 690 writes of the ring in a run, which took 0.6 to 1.2 s of its storage thread.
With those writes skipped by a preloaded library, 3 runs took 4.9, 7.6 and 8.3 s, and otherwise 6.0, 6.4 and 9.3 s.
