# Starting nodes signed despite an omitted revocation

**Found by** model testers. In each case, the rotation had retired the revocation's submitter.

| Effect | Cause | Fix |
|---|---|---|
| 4 of 7 nodes had it, and 2 of those stopped. The other 3 started, and signed for the client | [A peer counted toward the majority](bug-omitted-change-blocked-a-start.md) after 2.5 s, without its changes | It never counts without its restrictions of signing. A node that needs the peer takes them, so it still starts |
| A returning cell signed for 1 s | Its own majority started it, before the other cells had dialed it | A start waits up to 2.5 s for what any peer announces, and 0.5 s for the other cells if no peer in the cell serves |
| It stayed on 1 or 2 nodes, although the others had been down during the rotation | They merged the rotation first, and then distrusted the old keys | One peer suffices if it announced the change while the node still trusted those keys |
| 3 corrupt nodes of any cells counted as witnesses | Only their number was checked | They must be of one cell |

**Argument.** Two majorities of a cell intersect, so a restriction that one has stored reaches every node that starts, as a valid change does.
A corrupt peer that a node needs could already prevent its start by silence. With retired keys it can now restrict that node instead, with an alarm, until a lift.
Changes of nodes and layouts, which a lift cannot always undo, still need 3 holders. The third fix gives the adversary nothing: at the time of the announcement, or at the node's start,
it could have submitted the change itself. The change must follow its announcement within 10 s. The waits have a fixed end, so no peer can prolong them.

**Why "the old keys authorize only the listed changes" (T6) cannot hold without exception.** Compare two runs with 7 nodes, of which 3 and 4 are down and 5 to 7 start.
In one, nodes 1 to 4 stored a revocation before the rotation. In the other, retired keys gave it to nodes 1 and 2 afterwards. Nodes 5 to 7 receive the same bytes. If they serve without it, the first run breaks P10.
If they wait, keys with 5 running holders do not sign. If they take it, retired keys restrict signing in the second run. We choose the last, which needs stolen keys and which the operators can undo.
An omitted change still grants nothing, and a serving node that has the rotation takes none from 2 corrupt nodes.

**What stays open.** That last rule also keeps a real revocation on at most 2 nodes if the other nodes have a majority, and got the rotation first. Its command had exited with 4, and `cluster status`
names it. The expected failure is `omitted_revocation_of_a_minority_reaches_a_majority_that_has_the_rotation`. Taking every omitted restriction from one node
would let [one retired key revoke a client everywhere](bug-retired-key-completed-a-proposal.md).

**Cost.** A start takes up to 3.5 s longer while a peer has an omitted change without witnesses, and that of a whole cell among several 0.5 s.

**Tests.** In `omission_spread`, from `returning_cell_serves_only_with_the_omitted_revocation` on. Two tests of forged changes had given the forgery to nodes that lacked
the rotation, and would have taken it from anyone. Their nodes now have the rotation first, as in the tester's run; their assertions are unchanged.
