# No link opened over a round trip of more than 400 ms

**Found by** a model tester. A replacement behind 600 ms stayed `merging`, with no share.

**Cause.** Every dial dropped its socket after 400 ms. Earlier tests used TCP proxies, which answer a SYN at once.

**Fix.** `PendingConnects` keeps one timed-out connect per address for 5 s. A later dial whose own connect times out takes it, if it has finished. Every dial still sends a new SYN and reports within 400 ms.

**Rejected.** A longer timeout delays the redial after a cut. One dial that lasts 5 s with several connects delays the failure report, which forwarding and substitute links wait for.

**Limit.** On such a path the first dial fails, so an on-demand link needs a second request within 5 s. Cell peers redial by themselves.

Test: `peer::connect::tests::dial_uses_an_earlier_connect_that_has_exceeded_the_timeout`.
