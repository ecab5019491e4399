# A first address that accepted connections hid a node

**Found by** a model developer, from a lead about host names with two addresses, on 5 real nodes.
A first address that drops packets only added 250 ms to each command, also at a round trip of 200 ms. If it accepted the connection and stayed silent, every command failed with "does not answer".
A paused process does that, and so can a proxy without a backend.

**Cause.** The SDK and the nodes raced only the TCP handshakes, so each dial chose the same address.

**Fix.** The race includes the TLS handshake. Each of the 7 commands then took 0.3 s, and a restarted node became ready.

**Rejected.** Remembering the address that failed helps no command, since each is a new process. A longer delay for a connected socket would exceed the time after which the SDK counts a node as unreachable.

**Cost.** If a name has several working addresses and a handshake takes over 250 ms, a dial starts another. A burst of such clients was not measured.

**Limit.** A first address that completes TLS with another key still wins. The error names it. The HTTP client of the gateway and the co-signer is unchanged.

**Tests.** `signs_although_the_first_address_accepts_and_stays_silent` and `dial_passes_an_address_that_accepts_and_stays_silent`.
