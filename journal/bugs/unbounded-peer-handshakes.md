# Handshakes on the peer port had no limit on CPU time

**Found by** a model review. It was a documented limit.

**Cause.** Only their number was limited. Anyone who reached the port could keep the handshake thread busy, and each new connection aborted the oldest handshake at once.

**Fix.** Incoming handshakes use the slots and the time budget of anonymous HTTP connections, with a budget of their own: an eighth of one core, a twelfth
per IP address, and addresses take turns. A further handshake replaces the oldest of the address that has the most. Outgoing handshakes are exempt, so a node under a flood still dials its peers.

The first version let each handshake keep its slot for 1 s. In a model review, 2,200 idle connections of one address then delayed another by up to 5.6 s
(`anonymous_task_replaces_one_of_the_busiest_address_at_once`).

**Cost.** Incoming handshakes wait once they have used a burst of 125 ms. It was not measured.

**Test.** `incoming_handshakes_wait_for_the_time_budget`.
