# Restored nodes stayed `complete` after the adoption of a drain (R8)

**Found by** a model tester. Two holders are restored while a drain is lifted, and complete beside 3 silent nodes. The operators adopt the drain, in which keys had been created on those 5 nodes.
Both kept reporting `complete` without these keys.

**Cause.** [The earlier fix](completion-in-an-outdated-layout.md) acted only if the layout added a peer, but any layout can have keys. Also, a peer that lacked the adoption repeated its claim,
and the nodes completed again on each other's word.

**Fix.** Any new active layout is examined. A summary or a page has a hash of its sender's active layouts, and starts a claim only if that equals the receiver's. A voided claim needs a new comparison.

**Argument.** A claim now starts only from a peer that had the receiver's layouts when it made it, and each node withdraws its own, and voids its peers', when it gains a layout that can precede
its start. The rule only withholds claims. They return once the states agree, with the next summary. A different hash ends no claim, so an ordinary layout change beside 3 silent nodes leaves
the cell complete.

**A second reader refuted the last sentence.** The node counted all earlier or adopted changes, so an adoption without a layout made the next drain reopen the recovery of the whole cell.
It now examines only the change that has the new layout (`drain_after_an_unrelated_adoption_leaves_the_cell_complete`).

**Test.** `completion::completion_before_the_adoption_of_a_drain_does_not_count`.
