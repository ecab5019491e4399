# The CPU cost of a rebuild

## Problem

A blank node on a 1-core machine took 5.3 to 10 s to rebuild 50,000 Ed25519 shares from 49 peers; the target is 5 s. The
recovering node was CPU-bound: event loop 57%, network 19%, share verification and ECDSA setups 15%, storage 7%. The aim
was to halve its CPU per share. **We reached 12 to 20% in the normal case**, and removed two effects that made a slow
rebuild slower.

## Method

`keymend local up --nodes 50` with 250,000 Ed25519 keys, so about 25,000 shares per node. Then `local destroy-node` and
`taskset -c CORE keymend local replace-node`, and the new process's CPU time from `/proc`. The 32-core machine had a load
average of 80 to 180 from other work, and one binary took from 0.97 to 3.1 s of CPU. Medians of 8 alternating runs even
ranked two binaries in the wrong order. So a *paired* figure below comes from two nodes that rebuild at the same time on
the same core, one with each variant, with the node IDs swapped between runs.

## Kept

| Change | Gain |
|---|---|
| Vectorized loops in `select_holders`, which runs 9 times per key | from 7.2% of the samples to 2.4 to 3.3% |
| That, boxed `Task` and `Repair` values, vectors allocated for 1 element instead of 4, and one insertion into the queue per task instead of 3 | paired: 7, 11 and 9%; by subtraction, about 5% without the first row |
| Periodic pulls every 12 s instead of 3 s during a rebuild, and one responsiveness lookup per holder | paired, with all of the above: 20, 14, 16 and 12%. Not measured alone, and this binary also had unrelated commits |
| A listed key waits, for at most 3 s, until 3 holders' inventories have covered it | 10, 39 and 20% with late peers; it does not apply otherwise |

**Repeated listings.** The digests differ throughout a rebuild, so every 3 s the node pulled the keys that it had already
queued. With competing processes on its core, a rebuild of 6 to 8 s received 4 to 9% more bytes than one of 2 to 4 s, and one of
18 s received 28% more.

**Late peers.** A key with fewer than 3 listings was queried after 150 ms unless a holder's pull was in progress. A
holder that has not yet connected has no pull. The query then verified certificates, could repair nothing, and excluded
the key from the listed path for good. To reproduce this, stop 20 of the 49 peers with SIGSTOP for the first 1.2 s:

| Alternating runs | CPU seconds | Frames received |
|---|---|---|
| Before | 2.32, 2.92, 2.68 | 94,000, 119,000, 115,000 |
| After | 2.08, 1.78, 2.15 | 82,000, 77,000, 82,000 |

## Tried and rejected

| Option | Paired change of CPU | Why not |
|---|---|---|
| Pause the pulls while more than 2,048 tasks are queued | +11, +18, +4, +13% | Slower, and the order of R9 would cover only the listed keys |
| Half the window (768 tasks) | -5, +3, -2, +4% | No effect |
| Twice the window | -5, +14, -3, -2% | No effect |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | +1, +2, -4, -12% | Removes two thirds of the page faults, but no clear time |
| mimalloc | -2, -16, -15, -8% | 99 MB instead of 58 MB after the rebuild |
| `glibc.malloc.tcache_count=4096` | unpaired: +13, +2, +9% | 86 MB instead of 59 MB |

Not built: decoding the commitments of several keys together would fill 8 vector lanes instead of 3. All vector
arithmetic is 8 to 16% of the samples and decoding at most half of that, so the gain is at most 5%.

## Wrong guesses

- Opening all tasks at once looked like the main cost, because the hottest instructions of the listing code are the first
  loads from a task and from its listings. Pacing the pulls made it worse. We did not find out why; one page from each of
  49 peers already opens 4,700 tasks.
- We suspected repeated attempts after repair timeouts. With all peers connected, the node receives 3.1 frames per share,
  so there are next to none, and next to no queries.
- We expected one large item. No symbol has more than about 8% of the samples. Another factor of 2 needs messages, jobs and
  writes that each carry many keys, which changes the wire format and most of the reconciler.

## Result

We did not repeat the measurement on the 1-core machines. These gains alone will not bring 10 s to 5 s.

The whole 50-node cluster took 187, 192 and 163 µs of CPU per repaired share beyond the peers' idle CPU, or 268, 416 and
385 µs with it, at a load average of 170. The target is 164 µs. The recovering node's part was 59 to 100 µs; in the
quietest runs it was 34 to 44 µs.

The rebuild of about 6,250 shares in `scenarios/brief.toml`, in alternating runs at a load average of 90 to 170:

| | Seconds |
|---|---|
| Before these changes | 0.472, 0.364, 0.504 |
| After | 0.476, 0.436, 0.372 |
| After all but the last, without the 30 ms coalescing window and the refill threshold | 0.501, 0.442, 0.488 |

The differences are within the noise, so coalescing and the threshold cost a local rebuild nothing measurable.

## The cost with ranges

One profile of all processes, at 53ec3f0e without LTO: 48 nodes on 16 Ice Lake cores with IFMA, in tmpfs, with 480,000 keys of the mix and no load. One node rebuilt 50,333 shares. The window is the 0.51 s from its start to its last write.
Other programs used about half a core. The bounds are those of [large-stores.md](large-stores.md#roofline), with 3 contributions of about 1.5 µs each.

| Threads | µs per share | Largest parts | Bound |
|---|---|---|---|
| The replacement's jobs | 13.3 | Curve arithmetic 5.9; allocator 1.4; kernel 1.3; copies 1.1 | 6 to 10, for exact checks |
| Its event loop | 8.5 | Kernel 2.3; allocator 1.0; copies 0.9. It includes the start | 6, with the next row |
| Its store; its audit log | 4.4; 0.7 | Kernel 1.8 | |
| The helpers' jobs | 27.4 | Hashes 3.9; kernel 3.6; the selection of keys 2.4; allocator 2.3 | 4.5 |
| Their event loops | 20.2 | Kernel 5.2; allocator 2.3. Idle nodes use 4 in that time | 1 |
| Their audit logs | 3.9 | Kernel 2.3 | |
| Sum | 78 | | 18 to 22 |

Two thirds are the helpers'. Each of 47 reads all its slots to find the 6% for which it helps, and each range is 94 frames and 47 jobs of about 33 contributions. Larger ranges would spread those costs, but delay signing on a slow link.
An index of keys by holder would replace the scan, for 4 more references per share in memory. Neither was built.

**The catalog's copy costs more than the rebuild.** In the next 2.2 s, the catalog threads used 140 µs per rebuilt share, and the event loops about 80 beyond their idle cost. A cell of 48 has 9.6 rows per share,
and all 47 peers read and hash each row for the vote: 0.26 µs each time. Those threads have a low priority, and the copy follows the rebuild. A vote on stored sums would avoid the reading, but [a sum can be forged](key-catalog.md).

### A zone during a burst

`zone-rebuild-burst.toml` showed 3 times the usual CPU per share. The guess was that timeouts repeat ranges. **That was not so** in a traced run at 53ec3f0e, with its 120,000 keys and 3/8 of its rates on 16 cores.
The 12 replacements dismissed one helper in all, and needed 39 to 91 ranges each. Eleven scanned the key space twice, as planned: the keys with another blank holder go first. The rebuilds took 2.2 to 3.5 s, and 975 of 21,781 requests were late.

| Cores | With the zone down | In the first 2 s of the rebuild and the burst |
|---|---|---|
| The survivors' event loops | 3.0 | 5.7 |
| The replacements' event loops | | 1.9 |
| Background jobs; signing jobs | 0.4; 0.2 | 2.7; about 0.9 |
| The harness's proxy and load | 1.5 | 2.2 |
| Idle | 10.2 | 1.2 |

Other work coincides with the repair. Curve arithmetic in background jobs, which is mostly the ECDSA setups of the new links, took over 4 CPU seconds within 4 s, and the catalog's copies took 1 to 3 cores from the third second on.
The selection of keys took about 1 s. The event loops' growth was not divided between the repair and the burst; the kernel is its largest part. The pass polls its timeouts every millisecond, which by its symbols costs each replacement 1 to 2% of a core.
The code before the changes to the gaps was not traced, so it may have repeated more. **The scenario still fails.**
