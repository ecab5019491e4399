# A listing never left a cell of entry nodes that was down

A model tester found that pages timed out although their keys' cell was up.

**Cause.** The SDK drew one cell per page, and asked only its members.

**Fix.** It moves to the next cell when it cannot expect 3 answers from the present one.

**Test.** `listing_leaves_a_cell_of_entry_nodes_that_is_down`.
