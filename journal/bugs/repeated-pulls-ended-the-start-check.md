# A restored earlier cell omitted a key while its pulls started again (open)

**Found by** the simulator (K4), in seed 205056543 at c9d26160. It was not reproduced on real processes.

**How it showed.** A cell had grown from 5 to 9 nodes. Nodes 2, 4 and 5 were restored to layout 1, in which they are a majority, and 4 others were stopped.
The current nodes 10 and 11, which layout 1 lacks, linked with them within 2.5 s and kept sending pages. 158 s after the restore, all three still had layout 1, and a listing at node 2 omitted a key of layout 6.

**Cause.** The seed has `state_page_bytes: 1` and `link_lifetime: 30s`, and delays half of the frames by up to 1.5 s.

1. A `Transfer` (`link/pull.rs`) belongs to its link, so each renewed link pulls from the first page again. That happened about every 20 s. None of the 51 transfers reached its last page, and a node applies no change before that page.
2. `Staging::add_page` advances `progressed_at` only for a change that no transfer has staged. A repeated page does not count.
3. `update_start_check` waits for a node that its state lacks only until 15 s after `progressed_at`. It then clears `may_be_outdated`, although valid changes that the node lacks keep arriving.

The default limits are pages of 256 KiB and links of one hour. With them, the state needs several pages, and the links must repeatedly end before the last one.

**Not a regression.** The condition is from 97f01eeb, which precedes a5e72c22. `pull.rs`, `staging.rs` and `startup.rs` have not changed since a5e72c22. The seed fails there with the same trace hash.

**Related.** This is a further trigger of [the omission by a restored majority](simulator-restored-a-majority-of-an-earlier-cell.md). Its open case needs isolated nodes, whereas these nodes have evidence of a later state, so the checker is right.
Seed 1000205005166 is that open case: 3 of 7 nodes are restored to a layout of 5, all 4 others are stopped, and a listing omits the key 3 s later.

**Proposed fix, not implemented.** Give the start check its own timestamp, and advance it whenever a page adds a valid change that the node lacks to its own transfer. `progressed_at` must stay as it is, because it also throttles redundant transfers.
The risk is that anyone with such a change can replay it, and so withhold listings until 3 peers have passed the check. Continuing a transfer on the renewed link would also let the pull end. Neither needs a format change.

**Tried.** Replays with temporary logging of the frames and of each node's layout, which kept the trace hash, and the test below. No fix was attempted, for lack of time.

**Test.** `restored_earlier_cell_omits_no_key_while_its_pulls_outlast_their_links` is an expected failure. With the same delays, it first asserts that the default `link_lifetime` causes no omission.
