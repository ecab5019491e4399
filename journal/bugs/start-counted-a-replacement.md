# A start beside a replacement ignored an omitted revocation that a majority had stored

**Found by** a model review of [an earlier fix](replacement-ended-an-omitted-revocation.md), and reproduced in the simulator. Nodes 1 to 3 of 5 stored a revocation
that a rotation omitted, and node 3 was replaced. Nodes 3 to 5 then started without it, although nodes 1 and 2 announced it.

**Cause.** The replacement completed their majority, so they needed neither announcer. A replacement also counted itself among the nodes that refute a provisional change.

**Fix.** If a starting node has its majority only together with replaced nodes, itself included, it provisionally enforces what any cell peer announces with a retired quorum's approval.

**Argument.** A majority of first incarnations intersects the majority that stored the change, so only that can show that no majority did. A start waits up to 2.5 s for an announced change,
but not for an announcer without an authenticated link. A provisional change is neither stored nor announced, so it creates no witnesses.

**Cost.** One corrupt or outdated node with a retired quorum's change can restrict signing on the nodes that start, with an alarm, until the operators lift the change.
One retired key suffices if it completes a proposal that the rotation cancelled. This applies unless the reachable first incarnations other than the announcer are a majority.
A replacement counts for good, so 2 old ones suffice among 5 nodes. The starting nodes receive the same bytes as in the case above.
A second model review judged this less harmful than the bug. The expected failure is `revocation_of_retired_operators_stays_on_one_node_after_old_replacements`.

**What stays open.** The rule excludes freezes, because [one retired key](start-ignored-an-omitted-restriction.md) could otherwise stop such a cell.
The expected failure is `replacement_completes_no_majority_against_an_omitted_freeze`.

That review also showed that the rule ends when a node serves. If nodes 3 to 5 restart before nodes 1 and 2 link, they lose the revocation, and the client signs.
Its idea, to keep the rule after the start, was not tried: it extends the cost to serving nodes, and the client would still sign while both announcers are away.
The expected failure is `omitted_revocation_reaches_nodes_that_started_beside_a_replacement`.

**Test.** `replacement_completes_no_majority_against_an_omitted_revocation`.
