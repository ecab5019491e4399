# A starting node took an expired submission from anyone

**Found by** a model review. Anyone could post an abandoned or backdated change to a node during its start, which then spread it as history.

**Cause.** A blank or restored node needs old changes, and may know none of its peers' keys. We had wrongly concluded that it must take history from anyone.

**Fix.** Every node applies the expiry to HTTP and to unapproved links. A starting node takes expired changes only from a link whose key they approve. An honest peer's history always does.

**Cost.** One copy of the state for such a pull. A starting node that has no peer gets expired changes only from its cluster file.

**What stays open.** A corrupt node, a cluster file, or the host of an abandoned approval can still supply such a change. Each sends the same bytes as an honest
node that stored the change in time and was then cut off, and the states must converge. Backdating gives one operator nothing beyond these routes.

**Tests.** `starting_node_takes_no_expired_submission`, `starting_node_takes_expired_history_from_the_peers_that_it_approves`, and the expected failure `corrupt_node_spreads_no_expired_submission`.
