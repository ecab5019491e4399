# A node refused another cell's keys for 5 s after a partition

A model tester dropped a forwarding node's packets for 8.5 s. Over 100 requests failed after the network had healed.

**Cause.** Only permanent peers were dialed beside a silent link. An on-demand link stayed silent until TCP's next retransmission, and its
existence prevented a dial.

**Fix.** A node dials beside every silent link. A scheduled dial also proceeds if messages wait for it; it used to strand them when the old link
had closed meanwhile.

**Test.** `forwarding::dials_beside_the_silent_links_into_another_cell`.
