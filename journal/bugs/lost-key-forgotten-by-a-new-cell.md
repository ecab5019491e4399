# A change of cells forgot lost keys

**Found by** a model tester, on real processes. Twelve named keys had lost all 5 disks. The nodes of an added cell started 10 s after `layout add-nodes`.
`layout retire` passed, 9 of the keys then gave `key_not_found`, and each of their names got a second key.

**Cause.** A key without shares does not move. Its holders announced its row to the new cell once, without an acknowledgement, and the key blocked no retirement.
Reading showed three more cases: holders that were never replaced announced nothing; nor did holders of a key that was lost after the layout change; and a holder that was in the new cell too did not announce to it, so 3 announcements could be missing.

**Fix.** A handover (`catalog/handover.rs`) replaces the announcement. Each node of an old cell scans its rows, 512 selected rows at a time, and has witnesses of its cell attest them to the new cell, once per tick.
A row counts in `keys.awaiting_move` until a majority of the new cell and 3 of its new holders have synced it. An unfinished scan makes a count of 0 unknown.

**Argument.**

- **K2.** A recipient stores a row only if nodes that could be 3 holders in one cell of the key attest exactly that row. One is honest, and attests only a row that it has. That is the trust of a pass, so no new set of corrupt nodes can invent a row.
  A recipient that already has the row, or a higher one, syncs its table and acknowledges its own row on the requester's attestation alone. That stores nothing new, and the acknowledgement means what it always does.
- **No row is skipped.** Take a key whose new cell has no majority of old members. If an old holder has its entry, that entry blocks the retirement until the key has moved.
  The step that replaces its share with a forwarding record adds the row to the batch, or requires a scan, so the count is never 0 between them. Each scan selects forwarding records, also after a restart.
  Otherwise each responsive holder selects the row, and if 3 holders are silent, each member does. The scan repeats when the layouts or the silent nodes change, and when a pass or an announcement brings a selected row.
  A replacement's count of 0 is no evidence before its round (L4), which is when it has its rows. With a majority of old members, the new members' rounds find the row (K3).
- **The new cell remembers.** After the acknowledgements, no majority lacks the row, so each later round finds it. A retirement makes each node scan its rows again before it concludes anything, so 3 holders report the key.
  A denial needs 3 other holders, and a creation all 5.
- **P7.** A row still installs, erases and releases nothing. The only new effect on shares is a later retirement.

**Limits.** If the responsive nodes of the old cell could not be 3 holders, nothing is handed over; such a retirement already needs `--accept-key-loss`.
Holders that lose power look responsive for a few seconds, and a retirement with `--accept-key-loss` in those seconds precedes the scan. A key that keeps all 5 holders in a cell of mostly new members leaves no forwarding record, so only announcements and passes spread its row.
Three corrupt members of the new cell in 2 zones exceed the threat model.

**Cost.** One more scan of the rows per layout change that replaces a cell's majority or has several cells. A retirement waits while a lost key's new cell is down, or mostly runs the previous release.
A row that fewer than 3 nodes have blocks it until the key is restored or destroyed.
It waits likewise for the new cell of a moved key. Each such key costs 25 batched attestations per member of the new cell and tick until it is acknowledged, and again after a former holder's restart. No move waits for them.

| Option | Why not |
|---|---|
| Repeat the holders' announcements | Needs 3 running holders, whose scans must reach a row within the same 2 to 4 s |
| Each new node compares its rows with every old cell | Transfers all rows of those cells, for a handful of lost keys |
| Erase a moved key's old shares only after the replication | Changes V1, and delays each move |
| Select by the reconciler's state `unrecoverable` | Only holders have that state |

A first version scanned again after each attested row. A holder that was in both cells then received its own handover, and never finished.

A model tester found two more faults in the second version, on real processes:

- Its argument relied on the new holders' announcement of a moved key, which is sent once, at their next tick, after the old shares can be gone.
  When 5 new holders lost their disks during the moves, 7 of 40 keys gave `key_not_found` after the retirement, and got a second key. Former holders now hand those rows over (`key_that_is_lost_directly_after_its_move_keeps_its_name`).
- With 9 of 12 drained nodes stopped, healthy moved keys blocked the retirement. The 3 others had rows of two versions, and the new cell acknowledged nothing without 3 equal attestations.
  It now acknowledges the rows that it has (`moved_key_blocks_no_retirement_without_most_of_its_old_cell`).

**Tests.** `tests/rules/catalog/handover.rs` in `keymend-sim`, first of all `lost_key_blocks_the_retirement_until_its_new_cell_has_started`.
