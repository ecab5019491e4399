# A node was ready although nobody could dial it (D3)

**Found by** a model tester. A rolling restart changed the addresses behind DNS names with 30 s old records, and waited for `/readyz`. Requests stalled for over 8 s.

**Cause.** A restarted node dials its peers, so it had all links and was ready. The next node then had no link with it, since each had the other's previous address.

**Fix.** A node dials each new process of a cell peer that has a host name, until one dial succeeds. That link renews the existing one (S9), so no message changes. The peer is ready once all but 2 responsive
peers have dialed it, as with ECDSA setups. An IP address cannot be outdated, and causes no further dial.

**Rejected.** A node that resolves its own name sees only its own cache, and behind NAT it may never reach itself.

**Limits.** The caches of clients are not checked. The simulator resolves no names, so only `node_with_a_new_address_is_ready_only_once_peers_resolve_it` covers this, on real processes.
