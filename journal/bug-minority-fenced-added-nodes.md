# A node change through one outdated node fenced 3 holders

**Found by** a model tester, in two forms.

**Symptom.** Node 1 missed the addition of nodes 8 to 10, and was the only one to run after a power loss. With an equally old cluster file, `layout add-nodes`
reused those IDs, and `layout retire` removed them after their readmission. The 3 nodes exited, and 6 to 10 of 100 keys stopped signing.

**Cause.** The fencing check covers only the nodes that the merged state has in a layout. Only `--offline` allowed for an outdated state, and one answer made a command online.

**Fix.** Every approval or removal that the fencing check does not cover needs a majority of the nodes, or `--accept-key-loss`. A removal with `--offline` needs that option too.

**Still open.** The majority is that of the merged state. A second model tester made it outdated with 2 nodes that had been down and 1 restored disk. That cluster answers
exactly like a current one with 2 nodes down, in which operators must be able to add nodes. `restored_node_completes_no_outdated_majority` shows it.

**Test.** `minority_neither_adds_nor_readmits_nor_removes_a_node`.
