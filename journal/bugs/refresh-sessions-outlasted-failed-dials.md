# The TLS sessions of a refresh lasted an hour if new connections failed

**Found by** a model tester. A proxy refused new connections after a refresh, and the 10 sessions of its sub-shares were in use 130 s later. By reading, it also found that a link with a node that is no holder kept
its ordinary lifetime if it was under 60 s old, although it can have delivered the old share in a move.

**Cause.** [A refresh](tls-sessions-outlive-a-refresh.md) advanced only the dial of a replacement. The restart on the old connection still waited for an age of an hour.

**Fix.** The dialer restarts the session on the old connection 10 to 20 s after a refresh has made its renewal due. A refresh now renews every link of the holder, from an age of 30 s.

**Argument (S9).** A holder that accepts a plan at t restarts each link that it has dialed by max(t, opening + 30 s) + 20 s, and one tick: at most t + 51 s. Both ends of a link between holders accept the plan, so one of them
is its dialer. The restart is the existing one, with a new key exchange. A thief who blocks it ends the link, and the session with it. No session restarts before an age of 40 s.

**Cost.** During a run of refreshes, a link with a node that holds none of its keys is replaced every 30 to 43 s instead of every 60 to 73 s. While new connections fail, each restart interrupts its link for about 3 round trips.

**Limit.** Only the dialer can restart a session. While new connections fail, a link that another node than a holder has dialed, or a holder of 0.2.0-alpha.4, keeps its hour. It carries no sub-share of the refresh in the first case, but can have carried those of a move or a repair.

**Tests.** `sessions_of_a_refresh_end_within_a_minute_while_new_connections_fail` and `young_sessions_with_other_nodes_end_within_a_minute_of_a_refresh`.

## An attempt on the links that another node has dialed

In a simulated cell of 9 whose new connections fail, 9 of the 30 links of a key's holders keep their session after its refresh.
A prototype closed such a link at the accepting end, 3 s after its restart was due. The key still signed through every node, but the next creation failed: nothing can reopen those links until the network is repaired.
They also connect the holders of other keys. So one refresh would turn a fault that costs nothing into a partition, and the prototype was undone.

The accepting end cannot restart the session itself: the dialer treats its `close_notify` as the end of the link. Asking the dialer needs a new peer message.

`sessions_with_other_nodes_end_within_a_minute_of_a_refresh_while_new_connections_fail` expects the failure.
