# A peer's completion in an outdated layout made a node `complete` (R8)

**Found by** a model review, and reproduced in the simulator. A holder is restored from a backup older than its key's layout, and completes among peers that lack that layout too.
It then learns the layout. A second restored holder heard only this peer, since the other 3 were down, and reported `complete` without the key.

**Cause.** `has_completed` never became false again.

**Fix.** It does when the node gains cell peers and has merged, since its completion, a change that was submitted before its start.

**Argument.** The rule only withholds a claim. The node completes again under the same conditions as after a start. A layout from after the start has no key that the backup lacks, so it keeps the claim;
otherwise every layout change beside 3 silent nodes would leave the whole cell incomplete.

**A second reader** showed that this is false for a layout that is adopted after the start. Every adoption now counts as an earlier change (`completion_before_the_adoption_of_a_layout_does_not_count`).
That alone failed: the nodes completed again at once on each other's earlier claims, so those are discarded too.

**Limit.** The comparison uses the operator's and the node's clocks, so it misses a layout that precedes the start by less than their offset.

Test: `completion::completion_in_an_outdated_layout_does_not_count`.
