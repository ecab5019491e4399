# Handshakes on the peer port had no limit on CPU time

**Found by** a model review. It was a documented limit.

**Cause.** Only their number was limited. Anyone who reached the port could keep the handshake thread busy, and each new connection aborted the oldest handshake at once.

**Fix.** Incoming handshakes use the slots and the time budget of anonymous HTTP connections, with a budget of their own: an eighth of one core, a twelfth
per IP address, and addresses take turns. A handshake keeps its slot for at least 1 s. Outgoing handshakes are exempt, so a node under a flood still dials its peers.

**Cost.** Incoming handshakes wait once they have used a burst of 125 ms. It was not measured.

**Test.** `incoming_handshakes_wait_for_the_time_budget`.
