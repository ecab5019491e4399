# Listings failed while three rebuilt nodes copied the catalog

**Found by** a run with 10 million keys, and kept as an expected failure.

**Cause.** A page needs the scans of 3 holders of every key, and a node scanned only after its round (K3). Three successive replacements or restarts in 2 zones left some keys with 2.

**Fix.** A node that has all its shares and lacks only its round answers with `UncheckedScanResponse`, from link format 8. If the other scans make no page, these count, and the entry node reads the page's range from its own catalog.
The page fails retryably if it lacks the key of any row. The entry node must be a member of the cell, and have finished its round.

**Argument (K3).** The round lets an honest holder name a key that all honest holders have lost. Here the entry node's round does that: it has each row that the cell has decided.
For a row that is undetermined, the page still needs one holder with a finished round and no doubt, as before. A node whose state may be outdated, or that has missed a retirement, sends no such scan.

**Not enough:** counting these scans without the catalog. With 3 restored and 2 corrupt holders, the page then omits the key. The mutation `trust-scans-without-a-round` is that variant.

**Cost.** Only such a page reads rows, at most 65,536, on the catalog's thread. An entry node outside the cell, or in its own round, still fails; the SDKs ask members of the cell.

**Tests.** `listing_succeeds_while_three_rebuilt_nodes_copy_the_catalog` was the expected failure. `scans_of_nodes_without_a_round_omit_no_key` covers the argument.
