# The simulator restored a majority of an earlier cell

**Found by** seed 140106476 at cdc5b5d2 (K4): a listing omitted a key.

**Cause.** A cell had grown from 5 nodes to 11. Of the 5 restored nodes, 3 were among its first 5, and their backups preceded the growth. Pages of one change and delays of 1.5 s
kept them from merging a peer's state within the 2.5 s of T3, so they served as a majority of the old cell. The failing listing had 4 scans, which make no page among 11 nodes.

**Why no design closes it.** Those 3 see the same messages as a current majority whose fourth node is corrupt and announces a state that it never delivers. That majority must serve.

**The check is narrower now.** The last phase sends no read, creation or listing to a node while it and a majority of its own cell lack the newest layout. A model review accepted that.
The threat model names the limit.

**Test.** `restored_majority_of_an_earlier_cell_omits_a_key_until_it_has_merged`: 2 such nodes omit nothing, and 3 do until they have merged.

## The limit outlasts the majority

**Found by** seed 194033745 at c59fdaa8 (K4): a read got `key_not_found`.

**Cause.** The same limit. Backups of 4 of a cell's first 7 nodes were restored after it had grown to 11. With pages of one change and 10% frame loss, they served and finished
their rounds among themselves. One of them then merged, which ended the check's exemption. The other 3 were holders of the key in the old layout, and still lacked the newest one 13 s after their start.
K3 needs the majority only at one instant, and a round stays valid until its node learns of a layout.

**Open.** It also happens at 6f5ce54e. Commit 3ff04a84 exempted such nodes from the check. A model review took that back, because a denied key is a wrong answer, so the seed still fails.

**Not built.** A node could withhold denials once a page has shown it a valid layout that it lacks. That only shortens the window: a real page has 256 KiB, and the majority can be cut off before the first.

**Test.** `restored_majority_of_an_earlier_cell_denies_no_key` expects the failure with 3 such nodes, and none with 2.
