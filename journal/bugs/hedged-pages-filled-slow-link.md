# Hedged pages filled a slow link

**Found by** a model tester: `key list` of 3,000 keys on 24 nodes timed out at 10 Mbit/s, after 12 MB.

**Cause.** A node was replaced after 2 s, also while its page arrived. Every 2 s, 3 more pages shared the link. The earlier test had
too few nodes to show that. Bytes on a connection that a probe had replaced did not count as progress either.

**Fix.** At most 2 nodes are replaced while their pages arrive, preferably from other zones. Replacing none would let one node that
sends slowly on purpose stop a listing. Progress counts on all open connections to a node, and no node is replaced while
a complete page waits for its verification.

**Tests.** `no_further_page_is_requested_while_five_arrive`, and `slow_pages_are_requested_from_at_most_five_nodes`. The latter runs on one thread:
with several, a starved node that has not begun its page is rightly replaced as silent.
That was not enough: see [the later failure](live-connection-closed-during-tls-record.md).
