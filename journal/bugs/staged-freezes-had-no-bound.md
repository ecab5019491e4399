# A stolen operator key could fill the memory through an unfinished transfer

**Found by** a model review. The limit on freezes applied when a transfer ended, and a sender need never end it.

**Cause.** Staging verifies each page against a state without nodes, which keeps every freeze.

**Fix.** For each operator and source, a node stages the freezes that can be in force and 4,096 more, whose lifts can follow. The freezes that a rotation lists are exempt.
Each approved peer is one source, and all other senders are another. One shared budget would let an upload block the pull of a starting node.

**Cost.** A history with more such freezes takes several pulls.

**Test.** `unfinished_transfer_keeps_a_bounded_number_of_freezes`.
