# A comparison beside silent, drained holders blocked the retirement for good (L4, R8)

**Found by** CI, in which `retires_a_layout_whose_added_nodes_never_started` timed out under load. Each node showed keys as `blocked` by a node that had never started.

**Cause.** A task needs 3 other holders in every active layout that has this node. The layout of the added nodes had only 2 live ones for some keys. Any comparison of such a key, for example after a late
settle certificate, ended as `blocked`. The node then reported no count, and only the retirement could end the wait.

**Fix.** Such a key is `uncompared` if the node has a settled version, neither a certificate nor a listing has shown a higher one, and every silent holder is drained. Its task keeps querying.

**Argument.** The node then knows at least as much as it would without a task, and R8 still judges the silent peers by the placement. The key is not `recovered`, so R6 is unchanged.

Test: `completion::comparison_beside_added_nodes_that_never_started_does_not_block_the_retirement`.
