# An SDK took a change that was superseded before its commit

**Found by** a model review of the certified log. A voter sees a change with its submission signature in the commit phase. If the quorum then overrides that entry, one corrupt voter could still show the change to an SDK, for example a rotation.

**Cause.** An SDK merged every validly signed change of a download.

**Fix.** It takes from a download only what a node takes from a peer. Any other change needs 3 nodes that have shown it on approved connections; one of them is correct, and has it from its own cluster file.
The first report makes it ask up to 8 nodes at once. The operators' commands had the first half of this rule, so their switch `require_commits` is deleted.

**Cost.** A forced change reaches an SDK after 3 downloads instead of one, and never if fewer than 3 nodes have it. An SDK whose file has no entry of the log still takes every valid change, as a node does.

**Tests.** `client_takes_an_uncommitted_change_only_from_three_nodes`. `uncommitted_change_of_one_node_enters_no_cluster_file` asserted that the client took the change of one node, and now asserts the opposite.

## A cluster file with withheld changes

A node or an SDK that is given such a file still takes all of it, and no rule can prevent that. A withheld change is validly signed, and usually certified. It is withheld because of what the command saw: a running node, or a possibly newer file.
A copy that was made before any synchronization has the same bytes as the file of a cluster that needs the change, where a node must take it to start without a quorum. A mark in the file would miss every such copy, and anyone can post a certified entry anyway.
