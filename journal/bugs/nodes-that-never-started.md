# Three added nodes that never started blocked listings and the retirement (L4)

**Found by** a model tester. Their drain left their layout active, and its retirement needs 3 counts among any 5 possible holders.

No node can tell them from nodes that took part in a creation and died, beside 2 holders that deny the key. Only the operators know.

**Fix.** `layout retire --accept-key-loss NODES` records that in the change, and the silence of those drained nodes then blocks nothing. Every key that another node counts still does.
Beside 4 silent nodes no recovery completes, so a node now also reports a count of 0 if it waits only for silent, drained peers. The CLI accepts that only if the change names all of them.

Listings fail until the retirement.

Tests: `completion::layout_is_retired_without_added_nodes_that_never_started` and the CLI's `retires_a_layout_whose_added_nodes_never_started`.

**Second reader** (model review): accepted. The option covers only nodes that are named in the signed change and silent. A count above 0 still blocks.
