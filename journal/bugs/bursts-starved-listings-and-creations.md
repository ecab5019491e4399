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
Directly after the pause of 1 of 9 nodes, a batch of refreshes with a timeout of 2 s failed 0 of 78 keys with healthy holders, instead of 100 of 105. With 1 s, 85 of 91 still failed, instead of all. By reading, their answers wait 1 s for the paused node to store their catalog rows.

**Cost.** A creation that would have started in the last 3 s of its timeout is now refused.
On 6 nodes and 4 overloaded cores, 12,000 creations took 16.6 s and 55 s of CPU, against 16.2 s and 55 s in a build that had only the audit log's fixes of the same day. Both lacked LTO.
Commit 144918aa, with thin LTO, took 13.0 s and 46 s. Runs of 60,000 keys were too noisy to compare: 60 to 96 s for that commit, 73 s with this change alone, and 199 s with all changes, at a load average of 264.

**Limits.** Beside a burst, another client's dealing still shares the holders' queues, whose target is 1.2 s. A request without `remaining_ms`, as from an earlier SDK, waits until its caller disconnects. A forwarded one is not dropped then.

**Tests.** `admission::*`, `batch_of_dealings_returns_its_finished_items_at_the_deadline`, `open_dealings_of_a_disconnected_caller_are_cancelled`.
