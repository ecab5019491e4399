# One retired key could spread a cancelled proposal

**Found by** a model tester. A retired operator approved and submitted a revocation that a current one had only proposed. One node that had missed the rotation spread it to all.

**Cause.** [An earlier fix](omitted-restriction-stayed-in-its-cell.md) took a restriction from one node if any current operator had approved it.

**Fix.** A current operator must have submitted it. Only the submission shows that the change was meant to take effect.

**Test.** `proposal_that_a_retired_operator_submits_does_not_spread_from_one_node`.
