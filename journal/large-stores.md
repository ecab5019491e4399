# A million shares per node

## Problem

The targets are a start within 5 s, a rebuild within 20 s on 4 cores beside a degraded helper, and 1.5 GB of memory. No run had rebuilt more than 100,000 shares.

`keys.deal_offline` makes such a cluster: the harness deals 1.2 million certified keys into the files of 6 stopped nodes. That took 53 s on 24 busy cores.
The figures of the start are single runs on Ice Lake with IFMA, with stores in tmpfs and a release build without LTO. **None was repeated or alternated.**

## Start

A store of 1 GB, on 4 idle cores, from the process's start to `node started`:

| Variant | Seconds | CPU seconds | RSS, MB |
|---|---|---|---|
| Two sequential scans; all shares verified on 4 threads | 15.0 | 36.1 | 1,325 |
| One parallel scan; 16,384 entries verified | 4.7 | 10.1 | 1,305 |
| The same with `MALLOC_TOP_PAD_` of 64 MiB; not adopted | 4.3 | 9.4 | 1,305 |

The two changes of the second row were not timed separately. The estimated bound is about 1 s: 4 µs per entry for unsealing, decoding and hashing, on 4 cores, or the time
to read 1 GB. The rest is serial: a sort, three indexes, and the events of each entry in `Node::new`. Zeroing single bytes was 14% of the profile. That is replaced, and
`Node::new` reads entries ahead. In later single runs, that code took 2.7 s, and 2.1 s with packed entries that `Node::new` does not unpack.

**Why the checks are deferred.** They cost about 25 µs per share, so 6 s on 4 cores. A random linear combination would still decompress 3 points per share. It was not built.

**Argument (R7, D1).** A stored share was verified before it was sealed, and the seal is checked at the start. So the second check finds only a fault of the software or the processor.

- `VerifiedShare::expose_secret` runs a pending check itself, so no caller can omit it. After a failure it returns a value outside the scalar range. Signing and repair then return an error,
  and a dealing or a recovery report aborts the process. Only the store's encoder reads the unchecked bytes, to write them back unchanged.
- Only an entry with one settled version, and no released version or erasure certificate, is deferred.
- A systematic fault fails among the 16,384 entries, before the node has a link. Any other stops the node when the pass reaches it. Nothing repairs or erases that entry.
- The operators' guards read `is_complete` and `has_settled_shares`, which wait for the pass.
- **What is weaker:** until then, inventories and queries list an unchecked share, and peers count it as held. That [could authorize an erasure](bugs/unchecked-share-authorized-an-erasure.md), and no longer does. A running node has the same gap between two scrubs, which took 35 hours and now takes one.

## Rebuild

### Roofline

| Resource, for a million shares | Bound |
|---|---|
| Exact checks: 3 decompressions and a multiplication per share, 9.6 µs with IFMA | 2.4 s on 4 cores |
| All other work of the replacement that no design avoids: 1.2 KB of TLS, hashes of the record and the certificate, sealing, two writes of 1 KB; about 6 µs | 1.5 s on 4 cores |
| 1.2 GB on the network | 1 s at 10 Gbit/s, 10 s at 1 Gbit/s |
| 2 GB of writes, since each page is first filled with free blocks | 2 s at 1 GB/s, 16 s at 125 MB/s |
| 64 ranges of 512 keys per round trip of 30 ms | 1 s |

A random linear combination would save only the multiplication, about half of the 9.6 µs, and R11 requires an exact check. It was not built.

### Without a load

Six nodes in tmpfs on Ice Lake with IFMA, a release build without LTO, and no zone delay. The replacement had 4 cores and its helpers 18, which nothing else used.
The method is `keymend local replace-node` on a directory that `keys.deal_offline` had filled. **Each row is one run.**

| Variant | Seconds | Replacement's CPU seconds: jobs; event loop; store | One helper's | Peak RSS of the replacement; of a helper, MiB |
|---|---|---|---|---|
| 00e46ed1 | 10.6 | 18.2; 8.9; 6.0 | 7.7 | 1,496; 1,428 |
| Packed entries, unpacked for each event; smaller leaves | 13.5 | 15.5; 13.0; 5.4 | 13.7 | 1,343; 1,178 |
| Entries that stay packed, and all changes below but the order of spans | 6.9 | 17.1; 4.5; 3.6 | 5.0 | 1,175; 1,172 |

An earlier run took 82 s, at a commit before b71591ed and with 5 helpers on 4 cores. The event loop was the limit of the first two rows, and the 4 cores are that of the last.
The helpers' 13.7 s in the second row, and most of the 7.7, were recounts of their keys' holders. The third row's changes were not timed separately; the profiles attribute them:

| Cost | Change | Samples before; after |
|---|---|---|
| The event loop read each entry's five allocations, which another core had written | Events carry the packed entry ([share-memory.md](share-memory.md)) | See the table |
| Each page of a recovering peer made a helper count all its keys again | Counts by sixteenths of the key space, and fewer pulls of a peer that lacks many keys | Over 60% of a helper's jobs; their total fell from 6.2 to 3.3 s |
| The storage thread zeroed each value byte by byte | One buffer per batch | 20% of that thread |
| Ascending insertions left the B-trees of the store half empty | `RecordMap` | By calculation 90 MB |

### A second fault

The first run of `scenarios/large/million-shares.toml`, at b71591ed, had not finished its first rebuild after 26 s, and nodes reached 1.8 GB.
The guess was that a cut of over 800 ms ends the pass. **By the code, that is wrong for the scenario's cuts of 1 s:** a pass ended only 3.8 s into a cut.
That run was not repeated, so its cause is not established. Reading showed four ways in which a pass became slow. Each but the last has a test in the simulator:

| Fault | Change |
|---|---|
| A cut of 4 s ended the pass, and left up to a million keys to single repairs | The pass waits as long as single repairs would take for the keys that it lacks, which at most doubles the duration |
| A slow helper split the plan, and became a helper of its own span again. Its next dismissal left up to 64 ranges to single repairs | Each range counts its retries, and one retry covers all its dismissed helpers. Only an absent peer splits the plan |
| One missing key made each peer list its bucket of up to 3,300 keys, in 9 round trips. One in each bucket would take 80 s | A large bucket is compared in parts |
| A gap grew from a holder's first absence to its last, and both holders of a pair fetched it | A gap belongs to adjacent ranges with one set of absent holders, and the first to return takes it |

A pass that takes an absent holder's keys first leaves holes below its highest key, and a restart left all those to single repairs. An unfinished replacement now
compares its keys with the helpers' counts, and starts again at the lowest key if over an eighth are missing. An old backup with many holes is still repaired key by key.

One more came from a run. A throttled helper joined 90 ms late, so its 80% of the keys went first. The pulls, and so all reports, waited for the other 20%:
400,000 shares were stored after 5.5 s and reported after 9.2 to 9.5 s. Spans without an absent holder now advance together.

The scenario now passes in two halves, which a time limit of the measurement required. Each half is one run, on 22 cores for the 6 nodes and the harness, with stores in tmpfs and no LTO:

| Fault | Seconds | Late; maximum latency | Peak RSS of any node |
|---|---|---|---|
| The zone flaps | 15.0 | 0 of 31,530; 218 ms | 1,356 MB |
| A helper has 10% of its CPU | 13.0 | the same run | |
| A helper loses 5% of its packets | 11.6 | 0 of 31,530; 292 ms | 1,393 MB |
| A helper's syncs stall | 14.6 | the same run | |

The lossy helper loses its packets on the way to the proxy that delays them, so TCP recovers faster than across 30 ms. These times end when the harness has read the last report. It reads at most about 90,000 per second, which adds up to 2 s.

The whole scenario then passed once on 32 EPYC cores without IFMA, on ext4, with thin LTO and 0.5 s of steal time: 15.1, 14.7, 13.6 and 14.0 s, and none of 62,583 requests was late.
**But the peak RSS was 1,530 MB.** A helper grew by about 60 MB with each rebuild: 25 for the keys that its audit budget remembers for a day, and 33 for the list of
the blank peer's missing keys. That list was freed, but each worker has an allocator arena of its own, which kept it. Now a job compares at most 32,768 keys, and the event loop copies the result.
The four rebuilds, compressed into 84 s on the 22 cores and without the harness's checks, then peaked at 1,404 MB in one run. The earlier code was not run in that setup.

For many holder sets, `gray-failures/large-rebuilds.toml` ran once with 48 nodes of 100,000 shares on those 22 cores. The rebuilds took 4.2, 2.4, 1.9 and 2.1 s,
none of 66,189 requests was late, and the peak RSS was 254 MB.

A zone of 16 was rebuilt among 48 nodes with 6,250 shares each, at 2,000 signatures/s on 22 cores, in 2 alternating runs. The median node took 0.69 and 0.69 s at 00e46ed1, and
**0.79 and 0.95 s** with these changes and a few unrelated ones. The slowest took 6.5 and 2.2 s, and 5.9 and 5.5 s. No request was late.

### Full size

In one run on 48 machines ([figures](../docs/reference/scaling.md#a-million-shares-per-node)), three rebuilds took 10.7 to 13.1 s. **The one in a flapping zone took 54.5 s.** The replacement's counters show:

| Seconds | Received per second | Its CPU, cores |
|---|---|---|
| 1 to 4 | 165 MB in 13,000 frames | 2.4 |
| 5 to 13, the cuts | 1 to 101 MB | 0.1 to 2.2 |
| 14 to 35 | 27 to 84 MB | 1.2 to 1.9 |
| 36 to 53 | 2 to 20 MB; the frames rise from 2,000 to 42,000 | 1.2 to 1.6 |

It received about 2.1 GB instead of 1.25. The guess was that the event loop's work is quadratic in thousands of spans. **The spans were the cause, but through the ranges that they need,** which a simulator without CPU time shows too.

The simulation had 48 nodes in zones 30 ms apart, and 8,000 shares in ranges of 4 keys: the 2,000 ranges of a million shares. Each job of the replacement took 15 ms, which gives 7.9 s without a fault.
A frame that was sent during a cut arrived with TCP's first retransmission after it, at 1, 3, 7, 15 or more times a timeout of 230 to 270 ms. This model never replaces a silent link, so it overstates the outage.

Three cuts of 1.5 s cost nothing but their time: the third retransmission, at 1.6 to 1.9 s, gets through. **A slightly longer cut loses it on some links,** and the fourth falls into the next cut. Those links return one by one, up to 14 s after the first cut.
The scaled scenario has neither such cuts nor enough helpers. A *scan* below is the sum of the ranges' widths, so one reading of every helper's store. Each row is one run, before and after the change:

| Cut; period, s | Seconds | Ranges | Scans | Keys received per share |
|---|---|---|---|---|
| 1.5; 3.0 | 14.0; 14.0 | 1,982; 1,982 | 1.0; 1.0 | 1.00; 1.00 |
| 1.65; 3.2 | 34.8; 22.7 | 5,519; 2,180 | 19.3; 2.9 | 1.26; 1.03 |
| 1.7; 3.0 | 33.6; 22.3 | 5,092; 2,216 | 17.5; 2.9 | 1.21; 1.03 |
| 1.7; 4.0 | 18.5; 17.7 | 2,274; 2,009 | 1.4; 1.0 | 1.02; 1.01 |
| 1.75; 3.5 | 42.1; 24.3 | 7,438; 2,612 | 23.5; 3.9 | 1.54; 1.03 |
| 1.8; 3.7 | 27.4; 24.1 | 4,198; 2,220 | 6.5; 2.9 | 1.07; 1.03 |

The old runs end like the real one, with thousands of nearly empty ranges. Single repairs were at most 10 keys, so that guess was wrong too. The three changes were not measured separately:

| Cause | Change |
|---|---|
| A range could only name one holder that its keys must have. So a gap with 15 absent holders needed 14 spans, each as wide as the gap | A range can name sets of which two nodes must hold the key. That is exactly a gap, so one span serves all holders that have returned when its ranges are requested |
| A gap forgot which keys its range had selected, so gaps overlapped | It keeps that selection |
| Each newly silent peer split the rest of the plan for good, which cost one more scan even after it had returned | The plan divides a span only as it requests it |

| Option | Verdict |
|---|---|
| Index the spans | Not built: it leaves the ranges |
| Keep the message, and fetch every key of the returned holders again | Not built: by calculation it repeats 43% of the keys with 12 absent holders |
| Wait for all helpers after a cut | Not built: one dead peer would cost a timeout after each cut |

In the slow rows, the pass now idles until the last links return at second 17, and then needs 5 to 7 s for the keys that lacked a third helper. Only a faster replacement of silent links would shorten that.

**Argument (R11, P6).** The plan only chooses which keys are requested, and the pulls find any that it omits. It ends, because a repeated gap either names strictly fewer absent holders and keeps its timeout, or uses one of 3 retries.

**The second full-size run,** at 4e8bd5df, had a mean steal time of 14%. The rebuild took 19.4 s in the flapping zone, 16.6 s beside the throttled helper and 13.9 s beside the frozen disk.
1,108 requests were late during the cuts, while the load machines had 400 to 800 sockets in TCP's backoff. Nothing in the repair explains those.

**Beside the lossy helper it took 29.7 s,** and reported 8 shares in the first 12 s. The first guess was that something waited before the first range. But the node held 1,223 shares after 2.5 s, 4,466 after 6.5 s and 106,030 after 12.5 s,
and reports follow in sixteenths of the key space. Its host withheld about 2.5 of its 4 cores until then, and about 1.4 afterwards, when it stored 50,000 shares per second. In seconds 4 to 7 it received 1 to 3 MB/s, and its jobs used a tenth of a core.

So the window was probably small; no metric shows it. An answer that waits for a paused process is as late as one behind a queue, and the window shrinks for both. In the simulator, a replacement that is paused for 150 of every 200 ms needs 13 times the running time.
That was open then. The pass has a timer of 1 ms, whose lateness would show the node's own pauses, and could be subtracted from each delay.

### Parts of buckets

| Option | Verdict |
|---|---|
| 65,536 stored buckets | Not built: 1 MB per peer, on every node, and a second level of requests to keep them off the network |
| The responder sends finer digests instead of keys | Not built: a page would then cover no keys, which changes what `heard_until` means |
| The requester sends digests of the buckets that the previous page has shown to differ | Chosen: jobs compute them, small stores never do, and a page means what it did |

**Argument (R6, R8); read by a second model reviewer.** A part has the same sum over the same set as a bucket: the committed versions whose record names both nodes.
So an equal part shows that the peer, at the page's snapshot, had exactly versions that the requester has durably held in this process.

- That set depends on no layout and no process. The digests serve only the request that directly follows their page, and are dropped if the pull was replaced meanwhile.
- A version that the requester drops during that job is like one dropped between a bucket's digest and its answer. Its sums change, so the next summary starts a pull.
- A requester that ends a page early drops the keys beyond that end, and requests them again. The peer could have sent that page.
- A part without a well-formed digest is listed in full. A corrupt peer could already omit any key.
- The pass only delays the pulls, and concludes nothing. A helper's list of a recovering peer's missing keys can be older than before, but only if it is long, and then it counts too few holders.

## After the new repair schedule

One run each, on 6 nodes in tmpfs with thin LTO, 4 cores for the replacement, and no load or delay. A million shares took 6.7 s and 24.3 s of CPU at a082da2f, and 6.9 s and 25.3 s at 6f5ce54e. The peaks were 1,265 and 1,268 MB.
[Pauses](bugs/pauses-shrank-the-rebuild-window.md) no longer shrink the window, and [a long outage](bugs/returned-zone-left-a-large-store-to-single-repairs.md) no longer leaves the rest to single repairs.
