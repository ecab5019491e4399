# Bursts of listings collapsed, and one client's creations starved the others'

**Found by** two model testers. Of 400 concurrent listings on 2 cores, 1 succeeded. Beside 12 concurrent batches of 4,096 creations, 50 of another client's 81 calls timed out, and 49 of those still created a key.

**Cause.** Dealings had one FIFO queue for all clients, without deadlines. Listings had no queue: each node opened 32 pages, whose scans together outlasted their timeout of 2 s. Only signing requests told a node their deadline.

**Fix.**

- The signing path's fair queue is now generic, and also holds dealings and pages. Clients take turns, single calls precede batch items, and a client can fill half of the room that the others leave.
- The SDK sends its deadline with them. A queued request is refused as `overloaded` once half of its timeout has passed and less remains than its work may take: the dealings' timeout, or 2 s for a page.
- Pages pass a window that follows their measured duration, with a target of 200 ms beyond the round trip.
- A node drops the queued requests of a caller that disconnects. At the deadline it answers a batch of dealings with the results that it has. Before, one paused holder also failed the healthy keys in the same response.
- The SDK ends such a call with `overloaded` after half of its timeout, as it does for signatures.

**Not reused.** The signing controller's windows measure signing sessions against 300 ms, so dealings keep their own. Its refusal after 1 s and its youngest-first order do not suit a listing,
which needs pages from 3 nodes: in any order but that of arrival, many listings would get one or two. So one client's requests stay in order, and wait until their deadline is near.

**Result,** one run each on a busy machine: 130 of the 400 listings succeed and 270 get `overloaded`. The other client's 60 creations all succeed, in 0.3 to about 3 s, and no key is unreported.

**Cost.** A creation that would have started in the last 3 s of its timeout is now refused.

**Limits.** Beside a burst, another client's dealing still shares the holders' queues, whose target is 1.2 s. A request without `remaining_ms`, as from an earlier SDK, waits until its caller disconnects. A forwarded one is not dropped then.

**Tests.** `admission::*`, `batch_of_refreshes_returns_its_results_although_some_items_stall`.
