# After a slow handshake, each end closed the link that the other kept

**Found by** a [restart of all nodes](../cluster-restart.md) on busy cores.

**Cause.** Each end compared the opening times of two links by its own clock. If one handshake ended over 1 s late at one end, that end chose the newer link, and the other chose by the seeds.

**Fix.** Both ends use the times of the node with the lower ID. The first heartbeat of a link already has its sender's clock at the opening, so no message changes.
Beside a peer of link format 7, which uses its own times, a node uses that peer's.

**Cost.** The other end's times count only between links of one process, which it could close anyway. If a snapshot turns that process's clock back, its new link can lose to the old one until that expires, after 15 s.

**Test.** `both_ends_keep_the_same_link_after_a_slow_handshake` was the expected failure.
