# The stale address of a stopped node closed the links of a live one

**Found by** a model tester. With two such DNS records, peers were lost about 155 times in 20 s, and 9 to 10% of signing requests failed.

**Cause.** The dialer introduced itself to whichever node answered. That node preferred the new link and closed its working one. The dialer then closed the new link as misdirected.

**Fix.** A dialed link whose TLS key is the current incarnation of another node is closed before its first heartbeat, and counts as a failed dial. No message changes.
An unknown key still gets a heartbeat, since it can belong to an approval that the dialer lacks. The dialer has no working link with that key.

Test: `links::dial_that_reaches_another_node_is_closed_without_a_frame`.
