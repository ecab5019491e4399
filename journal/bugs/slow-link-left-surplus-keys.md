# A slow link behind a proxy left surplus keys

**Found by** a model tester, as a lead: at a round trip of 0.6 s, 4 calls of `create_key` left 8 keys. Through a TCP proxy with a round trip of 1.6 s,
`key create --count 4` also left 8, and took 48 s.

**Cause.** A node counts as unreachable after 400 ms and 4 round trips. The first estimate of the round trip is the TCP handshake, which a nearby proxy answers,
and later samples raise it only slowly. So every probe looked overdue, and the client abandoned creations that then finished.

**Fix.** That timeout uses at least the shortest TLS handshake or exchange with the node. It is a minimum, so the next response corrects a handshake that a pause prolonged.
It covers only the last 2 probes. A model tester showed that a minimum over the client's lifetime missed a link that became slow later.

**Limit.** Until 2 probes had been slow, such a link looked like a failed holder. [A later fix](creations-left-unknown-keys.md) removed that.

**Test.** `reachability_timeout_follows_the_round_trip_behind_a_proxy`.
