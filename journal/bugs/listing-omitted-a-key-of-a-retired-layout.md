# A listing omitted a key that was restored to a retired layout

**Found by** a model review. It was the [open part of an earlier bug](disks-older-than-a-layout.md), and a test asserted the omission.

**Cause.** Most of two cells was restored to before a key moved between them. A page asked only the cells of the active layouts. It lacked the key until the former holders had suggested it to the new ones.

**Fix.** A process notes whether its stored state lacked a retirement that the cluster file or a peer supplies at its start. It then answers a scan with `OutdatedScanResponse`, from link format 8.
If such nodes could be 3 holders of one key, the entry node also asks the cells of the retired layouts. The page fails retryably while 3 possible holders there are neither removed nor scanned.

**Argument (S7).** A disk from before a move precedes the retirement that followed it. If all holders that answer have such disks, they are at least 3, and all say so. The key has 3 shares in the retired layout, or is lost,
and at most 2 holders there are unheard. Two corrupt nodes or one zone cannot cause the wider request. Reads already asked the retired layouts.

**Not chosen.** Asking the retired layouts for every page makes each page of an added cell ask the whole cluster. A window after each start has the same cost after every power loss.

**Cost.** If 3 nodes in 2 zones were down during a retirement, their cell's pages ask the former cells until one of them restarts.

**Open.** The note is not stored. A second restart, before the former holders have suggested the key, loses it (`restored_majorities_omit_no_key_of_a_retired_layout_after_a_second_restart` expects that failure). So does an entry node or a holder of 0.2.0-alpha.4.

**Tried.** A prototype in the simulator kept the note across restarts. `restored_majorities_omit_no_key_of_a_retired_layout_after_a_second_restart` then passed. But a restart is also all that ends the cost above:
3 holders that were merely down during a retirement still answered `unavailable` for a free name beside 3 stopped former holders, after 2 restarts and 4 minutes. Without the prototype they answered `key_not_found`.
So a stored note needs an end. A timeout only moves the omission, because the former holders can start later. Their confirmation that they have suggested every key needs a new message, and a rule for those that never return. That was not built.

**Test.** `restored_majorities_omit_no_key_of_a_retired_layout` replaces the test that asserted the omission.
