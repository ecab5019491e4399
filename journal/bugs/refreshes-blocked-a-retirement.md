# Refreshes of moved keys blocked a retirement

**Found by** a model tester, on real processes at a5e72c22. A cell grew from 6 to 12 nodes, or exchanged its hosts, while a client refreshed 2 to 4 keys per second.
All keys had moved, but `layout retire` was refused with "holds 179 keys that await a move" until the refreshes stopped. It was a regression of [the handover](lost-key-forgotten-by-a-new-cell.md).

**Cause.** The new holders announce each refresh to the former ones. A former holder scanned again for any new row of a key with a forwarding record, and each scan handed over all its moved keys again.

**Fix.** A row above the key's forwarding record starts no scan.

**Argument (K5).** The handover only has to keep the key known. The forwarding record's own row is added to the batch in the step that stores that record, and each scan after a restart or a change of the layouts selects it.
The higher row is of a later version, which has settled among the later holders and spreads from there (K1). Rows at or below the record start a scan as before, so a node that has lost rows still hands over those that it regains.

**Cost.** None. The announcements of the moves themselves can still add one or two scans after the last move.

**Test.** `catalog::handover::refreshes_of_moved_keys_block_no_retirement` failed without the fix.
