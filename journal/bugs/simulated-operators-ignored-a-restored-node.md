# The simulated operators ignored a restored node

**Found by** simulator seed 130064696 at 487fe3c5 (K6): a restored holder stayed `pending` without its share.

**Wrong guess.** The seed has tiny limits, so tasks seemed to fill the window or to stop the pull. The node's status showed `merging` instead, with 1 linked peer of 5.
The last phase of a seed writes no trace, which had hidden that.

**Cause.** The backup preceded the uncommitted replacements of 4 of the node's 5 peers. It could authenticate only one peer, so T12 refused the replacements,
and the next entry's certificate needed them. The node was not ready, and reported no complete recovery.

**Why the node must refuse.** Retired operator keys and that one peer could sign the same replacements and the same entry, and would then get the node's shares.

**Fix.** The remedy is the node's cluster file. The simulated operators applied it in the earlier phases, and now do so in the last one, under the same condition.
A model tester read the change.

**Test.** `backup_from_before_the_uncommitted_replacements_of_its_peers_needs_its_cluster_file` asserts the limit and the remedy.
