# A start beside a replacement ignored an omitted revocation that a majority had stored

**Found by** a model review of [an earlier fix](bug-replacement-ended-an-omitted-revocation.md), and reproduced in the simulator. Nodes 1 to 3 of 5 stored a revocation
that a rotation omitted, and node 3 was replaced. Nodes 3 to 5 then started without it, although nodes 1 and 2 announced it.

**Cause.** The replacement completed their majority, so they needed neither announcer. A replacement also counted itself among the nodes that refute a provisional change.

**Fix.** If a starting node has its majority only together with replaced nodes, itself included, it provisionally enforces what any cell peer announces with a retired quorum's approval.

**Argument.** A majority of first incarnations intersects the majority that stored the change, so only that can show that no majority did. The rule adds no wait:
a start already waits up to 2.5 s for an announced change. A provisional change is neither stored nor announced, so it creates no witnesses.

**Cost.** In a cell without a reachable majority of first incarnations, a retired quorum and one corrupt or outdated node can restrict signing on the nodes that start,
with an alarm, until the operators lift the change. Those nodes receive the same bytes as in the case above.

**What stays open.** The rule excludes freezes, because [one retired key](bug-start-ignored-an-omitted-restriction.md) could otherwise stop such a cell.
The expected failure is `replacement_completes_no_majority_against_an_omitted_freeze`.

**Test.** `replacement_completes_no_majority_against_an_omitted_revocation`.
