# Rebuilding by ranges of keys

## Problem

At 04cd142, 100,000 shares took 4.6 s and 172 µs of cluster CPU each. The bound is about 18 µs: 14 of cryptography, and 4 of
encryption, hashing and writes. The requester's event loop was the limit, with a task, 4 listings and 6 frames per key. The helpers
spent half of their time on scans of their own keys. [rebuild-cost.md](rebuild-cost.md) has the smaller changes that came before.

## Design

| Option | Verdict |
|---|---|
| Keep listings and tasks, and batch only the requests | Not built: the tasks and listings were the largest item |
| Let each range response be the inventory page too | Not built: it saves one round trip, but R6 and R8 would exist twice |
| A pass that only stores shares, and ordinary pulls that follow it | Chosen. Equal digests make the pulls nearly free, and the pass may skip any key |
| Holder counts per holder set | Not built: a node of a 48-node cell can have up to 178,000 sets, more than it has keys. A change of an entry updates the counts instead, and a job counts a snapshot when a holder's state changes |

## Measurements

12 local nodes with 240,000 keys, no signing load, one node replaced. **The Zen 5 machine had a load average of 50 to 200**, which
inflates CPU times and makes the durations only indications. The first three rows alternated.

| Variant | CPU per share, µs | Of that, helpers | Seconds | Idle CPU per node, ms/s | Bytes per share | Peak RSS, MB |
|---|---|---|---|---|---|---|
| 04cd142, 3 runs | 339 to 395 | 264 to 316 | 16 to 20 | 37 to 84 | 1,885 | 223 to 226 |
| No scans, flow control, no ranges; 3 runs | 231 to 259 | 101 to 119 | 19 to 27 | 2.3 to 2.8 | 1,929 to 2,074 | 198 |
| With ranges, 3 runs | 51 to 62 | 24 to 29 | 1.9 to 3.5 | 2.8 to 3.2 | 1,198 | 188 to 191 |
| Ranges at a load of 50, before the faster storage thread; 3 runs | 64 to 90 | 28 to 52 | 1.7 to 1.8 | | 1,197 | 192 |
| Ranges at a load of 90, after it; 2 runs, one under `perf` | 46, 52 | 24, 28 | 1.2, 1.3 | 2.2 | 1,195 | 191 |

The storage thread fell from 14 to 4 µs between the last two rows. In the last one the requester has 22 µs: 13 in jobs, of which 6 are
curve arithmetic, 5 on the event loop, 4 in the store and 1 in the audit log. The helpers' largest item, a fifth, was cache misses.

Not measured by themselves: the batched decoding of commitments, the short loops that overlap those cache misses, and the direct hash of
a certificate. In a prototype, one audit line per range gained 18 µs, and holders inside the index 7 µs.

**Without ranges, a saturated machine is slower than before.** The requester made 3,200 to 3,700 commits instead of 470, so the window
was probably small. I suspected that tasks which wait for their fsync use it up, but exempting them changed nothing in the simulator.

On 48 nodes, 6,212 shares took 0.17 s and 179 µs each in the best run, and 0.51 s in the worst. ECDSA setups lead that profile.

## A helper that every key needs

The first version dropped a helper that joined late or lagged, and left its keys to single repairs. That is cheap while keys have 4
helpers. But when a zone returns, most have 3. On 48 machines, one of which had 45% steal time, the 16 rebuilds took 6.7 to 12 s, with
up to 400 keys blocked on each node. By our reading, each node sent that helper listings, queries and requests for those keys.

Such keys now get further ranges, which wait 3 s for that helper. With three busy loops on one surviving 2-core machine, one run took
1.5 to 1.9 s, and 4 of 139,914 requests were late. The earlier version was not run in that setup; without a starved machine it
took 0.7 to 1.0 s, with no late request.

`zone-rebuild-burst.toml`, shortened to 24 s, still failed 3 of 3 runs at 25d211d on 32 cores without IFMA: 11,600 to 18,400 late
requests from the moment of the replacement, and rebuilds of up to 8 s. The part that repair has in that is not known.

## Faults that only long simulations found

| Seeds | Fault | Fix |
|---|---|---|
| 2 of 200,000 | Helpers dropped range requests, each retry was retried, and the pulls waited for the pass without end | A retry must narrow its range, and the second timeout without a majority ends the pass |
| 3 of 240,000 | A range's write failed on a full disk, while a refresh's pending write contained the repaired share. The listings matched that write and opened no task, so the node reported the key as recovered without a share | Listings are compared with the durable entry |

I had assumed that a pass cannot affect safety, because the pulls decide. But the pulls relied on a task that watches each repair's write, and
a pass has no tasks. The first 200,000 seeds did not show that.

## Where the time goes now

The same 12 nodes on Zen 5, with `keymend local replace-node`. The machine's load average was 20 to 50.

| | 04cd142, 2 runs | Ranges, 5 runs |
|---|---|---|
| Whole command, s | 5.4, 5.6 | 0.75 to 0.91 |
| CPU per share, µs | 262, 264 | 55 to 60 |
| Requester: jobs; event loop; store; audit log | 21; 50; 11; 4 | 16; 6; 6; 1 |
| Helpers: jobs; event loops; audit logs | 1; 152; 23 | 17; 7; 3 |

The event loop and the storage thread are serial, so each bounds the rebuild at 0.6 s. Curve arithmetic is a quarter of the
requester's profile, and no other function of either side has more than 6%.

A rebuild of 6,250 shares on 48 nodes is mostly fixed costs. From the node's audit log, in ms since its start:

| | No load | `brief`, on a busy machine |
|---|---|---|
| Approval accepted | 54 | 36 |
| First range durable: 47 handshakes, the merge, the counts | 85 | 90 |
| The window admits full ranges | 134 | 162 |
| Last range durable | 165 | 220 |
| The harness has read the last report | | 337 |

The transfer itself takes 30 to 60 ms, and its bound is 6,250 times 6 µs. **The target of 0.15 s is missed.** Skipping the window's
growth would gain 50 to 70 ms, but a first window of even 32 keys makes requests late on slow links ([flow-control.md](flow-control.md)).

[share-memory.md](share-memory.md) covers the memory per share.
