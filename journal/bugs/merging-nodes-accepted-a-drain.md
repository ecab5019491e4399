# Three outdated nodes of 10 accepted a drain of 5 others

**Found by** a model tester.

**Symptom.** Two removed nodes and a restored one were the only ones running. After the others returned, two layouts had one number, and creations failed.

**Cause.** A drain chooses its own members, so any 3 nodes can be [their majority](minority-drain-added-removed-nodes.md).

**Fix.** Only nodes that serve count toward that majority. Each has merged with a majority of its cell since its start, or the operators have confirmed its state.

**Cost.** If only a minority starts after a power loss, a drain first needs `node confirm`. No key could move before that anyway.

**Limit.** Serving nodes that are cut off from the others, together with the operator, cannot be told from the survivors of dead nodes.

**Test.** `merging_nodes_are_no_majority_of_the_remaining_ones`.
