# Nodes that were added after a retirement counted as restored

**Found by** a model tester, as a regression of 97f01eeb. After a second growth, `key list` failed with 2 nodes down in one cell and 1 in the other. `get_or_create_key` still needed the former holders.
A restart of the added nodes ended both.

**Cause.** At a first start, the whole cluster file counts as missing from the stored state. It had an earlier retirement, and not yet the node's approval, which was the only sign of a new node.
So the node [reported a missed retirement](listing-omitted-a-key-of-a-retired-layout.md) until it restarted. A blank replacement did the same.
The simulator passed no cluster file to a first start, and so could not show it.

**Fix.** Only a node whose stored state has its approval can have missed a retirement. The simulator now passes the file.

**Argument (S7).** No process has served from a disk without its approval, so that disk is as empty as a replacement's. The same rule already applied to retirements that peers supply.

**Cost.** None.

**Test.** `nodes_that_are_added_after_a_retirement_do_not_count_as_restored`.
