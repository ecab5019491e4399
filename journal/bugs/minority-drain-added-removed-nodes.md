# A drain through one outdated node put removed nodes into the newest layout

**Found by** a model tester.

**Symptom.** The node and the operator's file both lacked a drain and its retirement. After a further drain, moves were blocked and 9 of 10 named creations failed.

**Cause.** A layout needed no majority.

**Fix.** It needs the answers of a majority of all nodes, or of its own members, so that dead nodes can still be drained. `--offline` still trusts the cluster file; a second drain repairs that case.

**Still open.** Three outdated nodes are a majority of a layout that drains all but 5 nodes.

**Test.** `drain_needs_a_majority_of_all_nodes_or_of_the_remaining_ones`.
