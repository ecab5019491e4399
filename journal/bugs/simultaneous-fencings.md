# Simultaneous fencings did not see each other

**Found by** a model review of the fencing guard. It was a documented limit.

**How it showed.** Four `node approve --fence-running` commands for four holders started together. Each saw 5 live holders, and all were submitted.

**Cause.** Each command read the statuses and then wrote its change. Nothing ordered one command's read after another's write.

**Fix.** After its last check, a command posts its approved proposal to `/v1/cluster/fencings` on every node. The node notes it and returns those of the
last 2 minutes, under one lock. Of two commands that reach a common node, the later one there sees the earlier, and repeats the guard for both.
It verifies the approvals and the expiry of each, so a corrupt node can invent none. `cluster sync` announces undelivered fencings too.

| Rejected | Why |
|---|---|
| A lock on the nodes | A zone's 16 harmless approvals would wait for each other |
| Nodes run the guard | The valid changes would depend on who is reachable |

**Cost.** One more request per node and fencing. Unsafe simultaneous fencings can all be refused, and a refused one counts for 2 minutes.

**Limit.** A command that is suspended for over 2 minutes between its announcement and its delivery goes unnoticed. No prompt lies between them.

**Tests.** `simultaneous_fencings_of_running_nodes_leave_three_holders`, `fencing_counts_the_announced_ones_that_no_node_has_stored`.
