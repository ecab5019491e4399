# A request kept an added node unready beside 2 silent nodes (R8, D3)

**Found by** a model tester, on real nodes. With 2 nodes down, added nodes that got signing requests at once stayed unready, and every listing failed.

**Cause.** A request opened a task for a key that had yet to move to the node. Both silent nodes were among its new holders, so the task heard only 2 and stayed `blocked`, although the node lacked nothing.

**Fix.** Such a key is `uncompared` if the node has only a forwarding record, and no answer or listing shows a higher version.

**Argument.** Without the task, the same inventories would give the key that state. The query has only added answers. `uncompared` is no report of a recovered key, and the inventories must still rule out every hidden key.

**Test.** `completion::added_node_that_queries_unmoved_keys_completes_without_two_nodes`.
