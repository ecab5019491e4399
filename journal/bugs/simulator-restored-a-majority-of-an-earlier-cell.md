# A restored majority of an earlier cell denied or omitted a key

**Found by** the simulator (K4). In seed 140106476 at cdc5b5d2 a listing omitted a key. In seed 194033745 at c59fdaa8 and 144918aa a read got `key_not_found`.

**Cause.** A cell had grown to 11 nodes. A minority was restored to backups from before the growth, and was a majority of the old cell. Slow pages kept those nodes from
merging a peer's state within the 2.5 s of T3, so they served, finished their rounds among themselves, and concluded from them. A round stayed valid after one of them had merged.

**Wrong turns.** Commit 8e58162d stopped the simulator from asking such nodes, and 3ff04a84 widened that exemption until a model review took it back. The argument was that these nodes see the same as a current
majority beside a corrupt node that announces a state and never delivers it. That is true, but such a majority only has to sign (P4). It need not deny or list.

**Fix.** `StartCheck` makes `has_checked_catalog` false while the state may be outdated; [the catalog](../../docs/internals/catalog.md#the-round) has the three conditions. Denials, scans, named creations
and the counts of a retirement already wait for that. The simulator's exemption is removed.

**Argument (K3).** The check only withholds conclusions, so it adds no wrong answer. A restored node that has a link with any current node sees that node's tag in the first heartbeat, and a pull that ends has merged the later layout,
which starts a new round. Three peers that have passed the check include an honest one, which had no such link or had merged it, and whose state this node has.

| Option | Why not |
|---|---|
| Withhold only after a page has shown a valid layout | The first page can be late too |
| A timeout for members of the cell | It only moves the wrong answer |
| Require 3 announcing peers | An earlier cell of 5 has only 2 beside its majority |
| No timeout for unknown links | Anyone can open one |
| Withhold in `can_conclude` | That also stops refreshes, moves and unnamed creations |

**Cost.** After a restart of a whole cell, denials, listings and named creations fail retryably for 2.5 s. Signing and readiness do not wait. A corrupt member that announces a state and never delivers it
prolongs that until it is fenced, but only on nodes that restart while fewer than 3 of their honest peers have finished a round. Anyone who reaches the peer port can prolong it to 15 s.

**Open, and no design closes it.** A restored majority that no current node reaches within 2.5 s sees the same messages as a cell that has never grown and has 2 nodes down, and that cell must list its keys.
If all members of the earlier cell are restored or down, and the added nodes deliver no page for 15 s, they look like strangers. The current `cluster.json` prevents both.

**Tests.** `restored_majority_of_an_earlier_cell_denies_no_key` was the expected failure. `restored_majority_of_an_earlier_cell_omits_no_key` replaces a test that asserted the omission.
`restored_earlier_cell_omits_no_key_while_the_added_nodes_connect` covers the other two conditions, and `announced_states_of_two_corrupt_peers_block_no_round_during_restarts` the cost.
The expected failure is `isolated_majority_of_an_earlier_cell_omits_no_key`.
