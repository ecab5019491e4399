# Starting nodes signed despite an omitted revocation

**Found by** model testers. In each case, the rotation had retired the revocation's submitter.

| Effect | Cause | Fix |
|---|---|---|
| 4 of 7 nodes had it, and 2 of those stopped. The other 3 started, and signed for the client | [A peer counted toward the majority](omitted-change-blocked-a-start.md) after 2.5 s, without its changes | It never counts without its restrictions of signing. A node that needs the peer enforces them provisionally, so it still starts |
| A returning cell signed for 1 s | Its own majority started it, before the other cells had dialed it | A start waits up to 2.5 s for what any peer announces, and 0.5 s for the other cells if no peer in the cell serves |
| 3 corrupt nodes of any cells counted as witnesses | Only their number was checked | They must be of one cell |

**Argument.** Two majorities of a cell intersect, so a restriction that one has stored reaches every node that starts, as a valid change does.
A corrupt peer that a node needs could already prevent its start by silence. With retired keys it can now restrict that node instead, with an alarm, and only for as long:
a provisional change is neither stored nor announced, and ends once a majority lacks it. That cannot happen to one that a majority has stored. With its witnesses, it becomes an ordinary omitted change.
Changes of nodes and layouts, which cannot always be undone, still need 3 holders. The waits have a fixed end, so no peer can prolong them.

**Why "the old keys authorize only the listed changes" (T6) cannot hold without exception.** Compare two runs with 7 nodes, of which 3 and 4 are down and 5 to 7 start.
In one, nodes 1 to 4 stored a revocation before the rotation. In the other, retired keys gave it to nodes 1 and 2 afterwards. Nodes 5 to 7 receive the same bytes. If they serve without it, the first run breaks P10.
If they wait, keys with 5 running holders do not sign. If they take it, retired keys restrict signing in the second run. We choose the last, which needs stolen keys and ends when node 3 returns.
An omitted change still grants nothing, and a serving node that has the rotation takes none from 2 corrupt nodes.

**Wrong guesses,** both refuted by a model tester on real processes:

- The first version stored and announced a needed peer's change. After a staggered restart its takers were 3 witnesses, so one retired key froze all nodes.
- It also took a change from one peer if the node had missed the rotation, since that peer could have submitted it. But access to one node then replaced access to 3, and the rotation often arrived first anyway. That rule is removed.

**What stays open.** A real revocation stays on at most 2 nodes if the others are a majority. Its command had exited with 4, and `cluster status` names it. Those others see the same as when
[one retired key forges it](retired-key-completed-a-proposal.md). The expected failure is `omitted_revocation_of_retired_operators_spreads_from_two_nodes`.
A returning cell that no other cell reaches within 0.5 s serves without their changes, like any nodes that are cut off. It cannot tell a partition from other cells that are down,
and must then sign with its own majority, so a longer wait only moves the limit. It now [waits for the voters and raises an alarm](returning-cell-ignored-the-voters.md).

**Cost.** A start takes up to 3.5 s longer while a peer has an omitted change without witnesses, and that of a whole cell among several 0.5 s.

**Tests.** In `omission_spread`, from `returning_cell_serves_only_with_the_omitted_revocation` on.
