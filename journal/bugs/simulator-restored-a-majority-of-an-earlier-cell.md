# The simulator restored a majority of an earlier cell

**Found by** seed 140106476 at cdc5b5d2 (K4): a listing omitted a key.

**Cause.** A cell had grown from 5 nodes to 11. Of the 5 restored nodes, 3 were among its first 5, and their backups preceded the growth. Pages of one change and delays of 1.5 s
kept them from merging a peer's state within the 2.5 s of T3, so they served as a majority of the old cell. The failing listing had 4 scans, which make no page among 11 nodes.

**Why no design closes it.** Those 3 see the same messages as a current majority whose fourth node is corrupt and announces a state that it never delivers. That majority must serve.

**The check is narrower now.** The last phase sends no read, creation or listing to a node while it and a majority of its own cell lack the newest layout. A model review accepted that.
The threat model names the limit.

**Test.** `restored_majority_of_an_earlier_cell_omits_a_key_until_it_has_merged`: 2 such nodes omit nothing, and 3 do until they have merged.
