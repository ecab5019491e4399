# A power loss, or a kill during a slow rotation, lost the events of completed signatures

**Found by** model testers.

**Cause.** A signature waited only for the write of its event, which was synced up to 6 s later. A rotation made 4 syncs and a rename on the
writing thread, so on a slow volume the wait timed out with the events still in memory.

**Fix.** A signature waits for the sync. One sync runs at a time, on its own thread, and covers all lines written during the previous one. A rotation
only creates the next file. The sync thread then syncs the old file, the new one and the directory, in this order, and applies the retention afterwards.
Writes and syncs have separate timeouts, so a stalled sync exposes nothing to a kill. A stopping node also sends the outputs that still wait.

**Wrong guess.** The first version had one timeout. During a stalled sync, signatures then no longer waited for their write.
A model tester found that the first sync after a start still ran on the writing thread (`stalled_first_sync_delays_no_write`). So did [the sync after a failure](failed-audit-sync-blocked-writes.md).

**Cost.** Up to one `fdatasync` per signature and signer. A crash can leave the new file blank, so readers ignore that case. If the kernel writes the
new file back before the old one, a power loss leaves a gap, which `audit verify` reports.

Three alternating runs each of `brief.toml` had all 48 nodes on one ext4 disk of a 32-core EPYC. The later commit has other fixes too.

| Commit | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| b1e4f9b | 3, 3, 3 | 11, 22, 8 | 24, 36, 22 |
| 93a35c3 | 7, 8, 6 | 26, 117, 17 | 118, 292, 76 |

`zone-loss.toml` was unchanged, with maxima of 227 to 245 ms. With `hot-key.toml`, the three scenarios took 7.6% more CPU time.

**No fix exists** for a crash while the volumes of all signers are stalled. No node can then store anything, so it must either sign without a record or not
sign within 300 ms. D3 promises that signing survives such a stall. Waiting was measured [earlier](../safety-and-availability.md): with syncs blocked for 15 s, p99 was
9,264 ms. `audit_faults::known_issues` shows both crashes.

**Tests.** `signature_is_synced_in_three_logs_before_the_client_has_it`, `stalled_rotation_delays_no_write`,
`crash_before_the_first_write_of_a_rotated_file_leaves_one_chain` and `closed_file_is_written_again_after_a_failed_sync`.
