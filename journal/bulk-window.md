# One client's overload, and the bulk window

## Problem

[The batches' window](overload.md#an-overload-over-many-groups) left three gaps. One client's single requests for many keys made most requests of another client late. Between distant zones, batches still did so around each fault.
And past the peak rate, the SDK held excess calls for 5 s.

Each figure is **one run**, on an idle EPYC with 32 cores and no IFMA, in a build without LTO, unless it says otherwise. "Late" counts only the client that stays within its share.
`main-job` had 20,000 keys and lasted 21 s. Environment variables switched the variants, in commits that were not kept.

## Single requests

An earlier attempt let the node's window follow the common delay, and disturbed the batches. Now a client with a backlog passes the batches' window, which is therefore the *bulk* window. The other clients' path is unchanged.

| Load on 12 nodes, beside 1,000/s | Before | After |
|---|---|---|
| 35,000/s before and 25,000/s after; 16 cores of a busy machine with IFMA | 2,453 late | 0; maximum 140 ms |
| 45,000/s | not run | 0 twice; maximum 91 and 72 ms |
| 30,000/s on 48 nodes | not run | 0; maximum 213 ms |
| `combined/single-requests-and-distant-pauses`, beside 400/s | not run | 0; maximum 228 ms |

**The price:** beside the other client, the overloading one got 8,000 to 15,000 signatures/s. Alone it gets 20,000.

The first version counted any other client as active, for 60 s. In `main-job`, a zone's loss then gave the *protected* client a backlog, and probably sent it through the bulk window, for the sake of batches that have no deadline.
Its maximum was 2.3 and 5.9 s, against 0.6 s without the batches. Only single requests count now, for 10 s, and the maximum was 1.7 s. Other changes lie between those runs.
A busy client beside a second one with single requests can still be throttled during a fault that saturates the cores. That was not measured.

## Distant zones

A trace of the window's size showed two causes.

- **It opened at once.** The first sessions on idle signers have no delay, so every node went to 192 and 512 slots within a round trip. It now grows by half of its slots in use.
- **Its baseline drifted.** The delay is what exceeds the round trips, but heartbeats wait in the same event loops. The window measured 0.1 to 2 ms while the other client's sessions took 45 ms longer than on idle nodes.
  It now measures against each peer's lowest recent round trip.

| Variant | `overload-and-distant-pauses`: late; batch items | `main-job`: late; steal time |
|---|---|---|
| Neither | 7; 195,000 | 14,405; 113 s |
| The growth limit alone; 16 cores of a busy machine with IFMA | 8, against 12 without; 182,000, against 208,000 | |
| Both | 0; 125,000 | 2,549; 75 s |
| Both, with 3 times the factor and no allowance for audit logs | 0; 73,000 | 3,318; 72 s |
| Both, starting at 16 ECDSA slots, with the planner's later changes | 0; 133,000 | 3,664; 11 s |
| **That, starting at 8, and tolerating 3 times the target instead of 8** | 0; 133,000 | 1,151; 3 s |
| No batches at all, before the planner's changes | | 298; 45 s |

With 48 nodes, each window is so small that the tolerance for small windows decided the delay. The last variant changed two constants, whose gains were not separated. It took the other client's median during the overload from 147–249 ms to 84–99,
and no request was late there. The product lowers the tolerance only with the round trip, to 3.2 at 30 ms, because the nearby case was measured only with 8.

### What remains of `main-job`

All 1,151 late requests began within 1 s of the moment at which a zone loses power and a burst starts. A failover takes about 6 round trips, or 180 ms, which leaves 120 ms for queues. Without any batch, the nodes, the harness and steal time
already take 18 of the 32 cores on average, at 4,400 µs per signature. The loss moves all ECDSA to three holders, with 2,300 to 4,400 awaited VOLEs in a run, and the median of that second is 142 to 186 ms.
So this machine lacks the cores for the fault itself, and the batches' backlog, which lasts until then, adds to it. No profile of that second was taken.

`burst-and-pauses`, `many-clients-and-distant-zone-loss`, `overload-and-zone-power-loss` and `site-power-loss` passed on 16 cores with IFMA, before the last variant.

## Past the peak rate

**The p99 of 5.5 s was the SDK's.** Up to 8,192 calls wait for half of their timeout, so that a burst loses none. In a lasting overload they wait in vain. Ending the wait when those permits run out would make a large burst lose 8,192 more requests.
So the SDK stops waiting only once a call has expired, and no burst that lost none loses any now. It then also sends a deadline near the latency target, so the nodes need no new rule and no format changes.
The first 5 s of an overload are as slow as before.

**On shared cores, a sole client also lost its goodput.** Late sessions leave the node's window, the planner changes to three holders, and the client itself lacks CPU. Its requests now pass the bulk window too, once some have expired.

| One client, 36,000/s on 12 nodes | On time per second | Refusals, median | p99 |
|---|---|---|---|
| The SDK's change alone | 0 | 2.3 to 6.9 s | 5 to 10 s |
| With the bulk window, and the planner's later changes; from 5 s on | 19,000 to 22,000 | 0.35 to 0.38 s | 0.41 to 0.55 s, after 1 s more |

| Factor on the delay | Simulator: on time, of about 520 | 16 busy cores at 20,000/s: on time per second, 5 s after a collapse |
|---|---|---|
| No window | 13 | 0 |
| 2 | 236 | 5, after only 3 s |
| **4** | 535 | 14,601 |
| 8 | 517 | 12,106 |

The first version of that rule cost one overloaded key a third of its rate: 8,000 to 12,000/s on time instead of 14,000 to 17,000. Its group's window already bounds such a load, so the expired requests must now belong to 4 groups.

Wrong guess: the first simulator test showed almost no gain at any factor. With few keys and a low rate, every key probably kept its turns for late calls, so the queue was first in, first out.

**Open:** where the client shares saturated cores with the nodes, its own calls can still all be late. That happened at 30,000/s with 48 nodes on 32 cores, and at 28,000/s below. In the first case, most logged calls were already old when they
reached a node. The SDK has no limit on open calls, so it probably queues behind its own CPU. A limit for the whole client would also refuse its other keys beside one overloaded key, and was not built.

## The final code

At 348a3481, on 16 cores of a shared machine with IFMA, one run each:

| Load | Late | The overloading client |
|---|---|---|
| `overload-and-distant-pauses` | 0; maximum 236 ms | 141,000 items |
| `main-job` with half of the nodes and rates | 0; maximum 255 ms | 51,000 items |
| 25,000 single requests/s beside 1,000/s | 0; maximum 101 ms | 8,500 to 14,000/s on time |
| 22,000/s for one key, beside 1,000/s of the same client | 0; maximum 156 ms | 11,600 to 13,600/s on time, without a drop |
| 28,000/s of a sole client | | **None on time** after the first second; 9,000 to 18,000/s signed, with a median of 2 s |

The full `main-job` was not run on that commit.
