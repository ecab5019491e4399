# Flow control on slow links

## Problem

Over 10 Mbit/s, a rebuild that needs 11 MB stopped at half of its shares and had received 188 MB after 150 s. A window of 1,536
keys is 2.5 MB, and the timeouts were 0.2 to 0.8 s from the request. Each timeout added requests to the queue that had caused it.

The simulator got a FIFO queue per node and direction. It did not fail at 10 Mbit/s, and neither did `slow-rebuild.toml`, whose
queue loses nothing. At 2 Mbit/s it failed, and so did three other operations. The times are simulated:

| One of 5 nodes has 2 Mbit/s | Before | After |
|---|---|---|
| Rebuild | 3,000 shares unfinished after 120 s | 1,200 shares in 8.7 s without ranges, with 5% more bytes than on a fast link |
| 2,000 keys move to it | none after 120 s and 155 MB | all within 30 s, 6.3 MB |
| 1,000 creations at once, with retries | 2 after 145 s | all in 16 s, without a retry |
| 1,000 refreshes at once, with retries | 49 after 171 s | all in 16 s, without a retry |

## Design

Each answer shows how much was delivered while it was outstanding. That rate, times the round trip plus a target, is the window. A
timely answer can only raise it, because the link may have been idle. The same type limits recovery and dealings.

One question separates a slow link from a slow peer: **has a later request been answered?** If not, the request is in a common
queue. Its timeout then runs from the last answer, and its lateness shrinks the window at once. If so, its peer is slow or the
request is lost, and the window barely changes.

## What failed

| Attempt | Result |
|---|---|
| Only answers shrink the window | It passed the test at one timing. When the link slowed down at another, every query timed out, so no answer counted, and 600 keys stayed in flight for good: 1,338 of 3,000 keys after 60 s. A timeout that nothing has overtaken now resets the window, and an answer to an expired request counts as progress |
| The heartbeats' round trip as the delay without a queue, whenever the window is minimal | Heartbeats wait in the same queue. Signing latency at 2 Mbit/s rose from 150 to 314 ms in 8 s. The minimum now covers 10 to 20 s |
| A window only at the recovering node | 381 ms on 12 nodes. Every peer pulls that node's inventory too, with 4.8 KB of digests. They now divide their windows by the size of the cell, and one digest ends a pull without differences: 314 ms, before the fix of the row above |
| A first window of 32 keys | 329 and 414 ms, against 258 and 306 ms with 16 |
| A slow helper's lag, measured within its own range | 1.69 times the bytes after a sudden drop to 2 Mbit/s, since helpers were dismissed for the requester's own queue. Against the majority's present delay: 1.09 |
| Dealings: at least 8, and no limit on the growth | Fine on 5 nodes. When 30 nodes moved keys to one, each took the whole link for itself: 28 MB in 80 s and no end. With at least 4, and fourfold growth: 3.6 MB within 20 s |

The target was 50 ms at first. A loaded node holds back background frames, and at one window size a random delay cannot be told
from a slow link. By calculation the window would then have stayed at its minimum, so the target is 100 ms.

## A link that drops to 1 Mbit/s during a pass

The ranges in flight then take up to 20 s. With 3,000 shares, 1,150 to 2,260 keys fell back to single repairs, at 1.7 to 2.4 times the
bytes, and one rebuild on 12 nodes had 558 keys blocked after 60 s. I blamed the end of the pass for lack of responsive helpers. A grace period
there changed nothing. A trace showed three causes:

| Cause | Fix | Effect |
|---|---|---|
| Heartbeats wait behind the ranges. After 2.5 s of silence the node dialed new links, and the helpers closed the old ones with the ranges in them | No dial while a peer owes a range, until its link expires after 15 s | 1 single repair, of the key that was signing, in all 10 cases |
| If the connections share the link evenly, no response is complete for 5 s, and every helper was dismissed after 3 s | No range times out while no helper is heard | 1,650 to 2,900 single repairs became none |
| After the pass, the inventory pages were more than 400 ms late, so the node queried every stored key: 755 KB | It waits while no page at all has arrived | Below 1.25 times the bytes, from 1.37 |

On 12 nodes the first two fixes left 1.2 to 1.6 times the bytes of a fast link. That includes 15 to 40 s of signing and of the peers' pulls.

## Limits

Signing on that node waits behind the ranges in flight. By calculation, links expire below 0.35 Mbit/s before a full range has arrived.
Later fixes cover [slower links](bugs/rebuild-stalls-on-slow-link.md) and [stalled versions](bugs/stalled-versions-fill-link.md).
