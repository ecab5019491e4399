# A replaced or returning node did not enforce an omitted restriction

**Found by** a model review. It was a documented exception to P10.

**How it showed.** A rotation omitted a revocation. After 3 holders had been replaced, one by one, the revoked client signed again.

**Cause.** Omitted changes stayed on the nodes that had applied them, because retired keys can sign such a change at any time.

**Fix.** Heartbeats announce the digests of undecided omitted changes, 64 at a time. A node fetches and stores one once 3 authenticated peers that can hold one
key announce it, and does not start to serve while it knows that it lacks one. That covers omitted fencings and layouts too.

**Argument.** The adversary has at most 2 of any such 3 nodes, so one announcer is honest. By induction, some honest node applied the change before it knew
the rotation. The signatures are verified as well, and an omitted change grants nothing. Fewer announcers cannot suffice: a node cannot tell 2 honest ones
from 2 corrupt ones with a retired operator key, which could then freeze the cluster again after every rotation. The command that submitted a
change to so few nodes has reported the keys that still sign.

**Cost.** One byte per heartbeat, and up to 1 KB while omissions are undecided.

**Tests.** `omitted_revocation_reaches_a_node_that_was_down_and_every_replacement`, `two_corrupt_nodes_spread_no_change_that_retired_keys_signed`,
and with real processes `replacements_keep_an_omitted_disabling_and_become_ready`.
