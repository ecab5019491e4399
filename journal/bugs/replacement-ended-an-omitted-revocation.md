# One replacement ended an omitted revocation that a majority had stored

**Found by** a model tester.

**Cause.** Two nodes enforced it provisionally. The blank replacement completed a majority that lacked it, so they dropped it, and the client signed again.

**Fix.** Only first incarnations count toward that majority.

**Cost.** In a cell with many replaced nodes, a provisional restriction lasts until the operators lift it, because a restarted node can take it again.

**Limit.** A later start can still find a majority among the replacement and the nodes that never stored the change.
It then enforces the change [only if an announcer links before it serves](start-counted-a-replacement.md).

**Test.** `replacement_does_not_end_the_restriction_of_a_needed_peer`.
