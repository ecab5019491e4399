# An omitted revocation did not leave its cell, its zone or its 2 nodes

**Found by** a model tester. Nodes that returned after the rotation signed for the revoked client.

| Trigger | Cause | Fix |
|---|---|---|
| A whole cell was down | A node has one link to another cell, so it never heard 3 announcers | It links to the cell of any peer that announces a change which it lacks |
| One zone, or 1 or 2 nodes, had the change | Every change needed 3 announcers in 2 zones | The witnesses depend on the change: see below |
| The majority was merged before the third announcer, or over 64 changes were omitted | T3 compared only the valid changes | A peer counts for T3 only once the node has all its omitted changes |

**Argument.** An omitted change grants nothing. The danger is that retired keys forge one, to stop the cluster after every rotation.

- A restriction of signing that a *current* operator submitted needs one node. That operator can freeze the whole cluster alone, so the adversary
  gains nothing beyond delivering a restriction that the operator approved. The old quorum's signatures are still verified, and the limit on freezes applies.
- A restriction that a retired operator submitted needs 3 nodes of any zones. This is a trade: a corrupt zone with a retired *quorum* can now restrict signing, with an
  alarm, until the operators lift that. We rank a revocation that holds above that. One retired key also needs a proposal that the rest of a quorum approved.
- Changes of nodes and layouts, those of later releases and the freezes of retired operators still need 3 possible holders of one key.
- A corrupt peer that announces an invented change only removes itself from the majority, as its silence would.

A model review refuted the first version of this argument; see [the cancelled proposal](retired-key-completed-a-proposal.md) and
[the blocked start](omitted-change-blocked-a-start.md). Two of its points remain. An omitted key status does more than a freeze: it stops erasures and reserves a seed.
[A later fix](start-ignored-an-omitted-restriction.md) covers starting nodes and returning cells, and says what stays open.

**Cost.** One byte per heartbeat. A start takes 1 s more for each 64 omitted changes. A node that lacks witnesses keeps links to one more cell until the decision.

**Tests.** The module `omission_spread` of the simulator's rule tests.
