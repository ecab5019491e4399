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

Bulk creation seemed about 30% slower than with 144918aa, and the ring and the `dealt` events of 69912fe7 were suspected. The measurement does not support that.
`key create --scheme ed25519 --count 6000` ran on 5 nodes with 6 logical cores, in 4 alternating rounds. The load average of 32 cores was over 200, so the times resolve no difference of 10%.

| Build | Time, s | CPU time of the nodes, s | Mean CPU time, s |
|---|---|---|---|
| 144918aa, default release build | 4.5, 5.2, 6.5, 9.3 | 16.4, 17.3, 18.6, 21.3 | 18.4 |
| The parent of 69912fe7, incremental and without LTO | 5.8, 6.3, 14.4, 9.4 | 20.4, 19.2, 27.4, 22.7 | 22.4 |
| 69912fe7, likewise | 6.7, 6.2, 14.1, 8.7 | 23.5, 21.1, 25.9, 22.5 | 23.3 |
| The same, with a preloaded library that skips the ring's writes | 8.6, 6.6, 16.1, 9.4 | 24.8, 21.2, 28.9, 24.7 | 24.9 |

Most of the difference precedes that commit. The build options are the likely cause: in a profile, threads without audit work grew as much as the others, and a small function was no longer inlined. No run separated them from the earlier commits.
A node made 530 to 910 writes of the ring in a run, which took 0.6 to 1.1 s of its storage thread. The audit thread, which writes the `dealt` events, grew from 1.9% to about 3.2% of the CPU time. Neither was changed.
