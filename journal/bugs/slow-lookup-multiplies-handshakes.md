# A burst of clients fails on saturated cores, sooner with 2 addresses (open)

**Found by** a model tester. 1,000 new clients sign once, on 4 busy cores that they share with 5 nodes. Each node's name has 1 or 2 working addresses.
Two clusters then served 20 alternating bursts, on a machine with 130 to 340 runnable threads for 32 cores. The last 8 also timed `getaddrinfo`.

| Addresses | Bursts with timeouts | Median lookup | Lookups over 250 ms |
|---|---|---|---|
| 1 | 4 of 10 | 31 to 35 µs | 0.1 to 0.6% |
| 2 | 5 of 10 | 111 to 124 µs | 4 to 13% |

**Cause.** The handshakes exceed the CPU time, and redials sustain the overload: a failing burst opens over 33,000 connections, and a passing one 5,000 to 21,000. That needs no second address.

Two addresses probably add to it through the lookup, whose results the C library must then sort. A dial that waits for its lookup looks unanswered to `DialGate`, which admits another every 250 ms.
All of them connect when the lookup ends: a lookup of 1 s causes 4 simultaneous handshakes with one node.

**Wrong guess.** A starved client does not open the second address because it sees its timer first. Without an overflow of the accept queue, that address got 17 of 104,000 SYNs.

**Attempt, undone.** `open_connection` awaited the lookup before it entered the gate. The test below then had 1 handshake. But each dial looked the name up twice,
and it cannot prevent the failures with 1 address, whose lookups are fast.

**Tests.** `slow_lookup_causes_one_handshake` expects the failure. `scenarios/connection-burst-deadline.toml` fails on the burst's latency.
