# A retirement removed three restored shares of an erased key (partly open)

**Found by** a model tester, as an unstated cost of [an earlier fix](restored-node-blocked-its-peers-on-destroyed-keys.md): `layout retire --dry-run` accepted the removal of a drained, restored node that still had a suspended share.
A directed test then restored 3 former holders of a moved and erased key, and drained them. The guard permitted the retirement while their disks had 3 shares of one version, which no node erases after its removal.

**Cause.** A certificate suspends such a share at once, but the node erases it only after its own count of the waiting period. A suspended share is in no count, so the node reported 0.

**Fix.** A node reports no count instead of 0 while it has a suspended share that awaits its own count, or that it may erase now, and a holder of that version is drained. The guard treats it like a stopped node.

**Argument (L4).** The guard needs a count of 0 from 3 holders of every possible key, so no holder of a version leaves while 3 of them in one cell have such a share. The change only withholds evidence, and the wait ends with the waiting period.

| Option | Why not |
|---|---|
| Count the share in `awaiting_move` | One restored node would block the retirement for a whole waiting period. Not built |
| Withhold the count only on a drained node | The first fix. A model tester then drained and retired the 3 nodes one at a time, and each left with its share |
| Withhold it whichever node is drained | It passes the tests of the bug, but would delay the removal of any dead node |
| Withhold the count only until the period is counted | The first node reported 0 before its erasure, and the test still failed |
| Withhold it for any suspended share | An erasure can wait without end for a dead holder, which only that retirement removes. Not built |

**Cost.** If such nodes and the stopped ones could be 3 holders, the retirement waits for up to a waiting period. Its blocker and the manual name that cause.

**Open: a dead holder.** A model tester restored 2 holders, and drained a dead third one that had no share. Its removal waited for the whole period, although only 2 shares existed; with the first fix it took 7 s.
No running node knows whether the dead disk is a restored one with the third share. Ignoring drained holders that are silent would let 3 shares leave in successive retirements, if the first node is stopped for its removal.
So only the operators can decide, and `--accept-key-loss` with the dead node ends the wait. The first fix is the alternative that was built, and it lets shares leave.

**Open: two cells.** The guard counts the nodes without a count in each cell, and a growth can put the holders of a retired layout into two. A model tester removed 3 such shares in one retirement.
An attempt also counted the recovered nodes without a count across all cells. It passed the test, and was undone: a status names no key, so any 3 restored nodes of a large cluster,
with shares of different keys, would block a retirement for a waiting period. It also missed 2 such nodes beside a stopped one in another cell. A precise rule needs the versions' holders in the status, which is a new field.

**Limits.** Nodes that are each restored only after the previous one's removal leave with their shares, as stopped nodes do. A suspended share whose period is counted, and whose erasure waits for a silent holder, delays no retirement. The backups from which the nodes were restored have these shares too.

**Tests.** `retirement::retirement_removes_no_three_restored_shares_of_an_erased_key` failed without the fix. So did `successive_retirements_remove_no_three_restored_shares_of_an_erased_key` with the first one.
`two_restored_shares_of_an_erased_key_delay_no_retirement` and `restored_shares_of_an_erased_key_delay_no_retirement_of_another_node` bound the cost.
`refusal_beside_restored_shares_names_their_waiting_period` checks the blocker and both remedies.
The expected failures are `two_restored_shares_of_an_erased_key_delay_no_retirement_of_a_dead_holder` and `retirement_removes_no_three_restored_shares_in_two_cells`.
