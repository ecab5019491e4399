# Connections from over 256 addresses aborted the handshakes of peers

A model review found it by reading.

**Cause.** A further handshake replaced the oldest of the busiest address. With one connection per address, that was the oldest of all.

**Fix.** The addresses that a node has dialed, which include its cell, have their own slots and CPU budget.

**Limit.** A first link from another cell, or from behind address translation, still shares the anonymous limits.

**Test.** `connections_of_many_addresses_abort_no_handshake_of_a_peer`.
