# A drain through one outdated node put removed nodes into the newest layout

**Found by** a model tester.

**Symptom.** The node and the operator's file both lacked a drain and its retirement. After a further drain, moves were blocked and 9 of 10 named creations failed.

**Cause.** A layout needed no majority.

**Fix.** It needs the answers of a majority of all nodes, or of its own members, so that dead nodes can still be drained. `--offline` still trusts the cluster file; a second drain repairs that case.

**Still open.** Three outdated nodes are a majority of a layout that drains all but 5 nodes.

**Test.** `drain_needs_a_majority_of_all_nodes_or_of_the_remaining_ones`.

**Why no check closes that.** It now needs `--force`, and a copy of the file on each node. Take a cluster in which all nodes but 3 are destroyed, and one in which those 3 were cut off while the others drained and removed nodes.
The command, its file and the 3 nodes see the same bytes in both, and in the first a forced drain is the only way to a layout that works. Ignoring a layout with removed members after the merge is no fix either: keys can have moved into it,
and nodes of two releases would derive different holders. Another drain after the merge repairs the layout.
