# A million shares per node

## Problem

The targets are a start within 5 s, a rebuild within 20 s on 4 cores beside a degraded helper, and 1.5 GB of memory. No run had rebuilt more than 100,000 shares.

`keys.deal_offline` makes such a cluster: the harness deals 1.2 million certified keys into the files of 6 stopped nodes. That took 53 s on 24 busy cores.
All figures below are single runs on Ice Lake with IFMA, with stores in tmpfs and a release build without LTO. **None was repeated or alternated.**

## Start

A store of 1 GB, on 4 idle cores, from the process's start to `node started`:

| Variant | Seconds | CPU seconds | RSS, MB |
|---|---|---|---|
| Two sequential scans; all shares verified on 4 threads | 15.0 | 36.1 | 1,325 |
| One parallel scan; 16,384 entries verified | 4.7 | 10.1 | 1,305 |
| The same with `MALLOC_TOP_PAD_` of 64 MiB; not adopted | 4.3 | 9.4 | 1,305 |

The two changes of the second row were not timed separately. The estimated bound is about 1 s: 4 µs per entry for unsealing, decoding and hashing, on 4 cores, or the time
to read 1 GB. The rest is serial: a sort, three indexes, and the events of each entry in `Node::new`. Zeroing single bytes was 14% of the profile. That is replaced, and
`Node::new` now reads entries ahead; neither was timed.

**Why the checks are deferred.** They cost about 25 µs per share, so 6 s on 4 cores. A random linear combination would still decompress 3 points per share. It was not built.

**Argument (R7, D1).** A stored share was verified before it was sealed, and the seal is checked at the start. So the second check finds only a fault of the software or the processor.

- `VerifiedShare::expose_secret` runs a pending check itself, so no caller can omit it. After a failure it returns a value outside the scalar range. Signing and repair then return an error,
  and a dealing or a recovery report aborts the process. Only the store's encoder reads the unchecked bytes, to write them back unchanged.
- Only an entry with one settled version, and no released version or erasure certificate, is deferred.
- A systematic fault fails among the 16,384 entries, before the node has a link. Any other stops the node when the pass reaches it. Nothing repairs or erases that entry.
- The operators' guards read `is_complete` and `has_settled_shares`, which wait for the pass.
- **What is weaker:** until then, inventories and queries list an unchecked share, and peers count it as held. That [could authorize an erasure](bug-unchecked-share-authorized-an-erasure.md), and no longer does. A running node has the same gap between two scrubs, which took 35 hours and now takes one.

## Rebuild

One run before the changes below, without a load or a zone delay. The replacement had 4 cores, and its 5 helpers shared 4 others, which they saturated.

| | |
|---|---|
| Whole command | 82 s. Nothing was reported for the first 50 s, and the last 750,000 shares took about 12 s |
| The replacement's CPU seconds | 101 on 2 background threads, 36 on the event loop, 11 in the store |
| Peak RSS of a helper; of the replacement | 1,503 MB; 1,517 MB |

The helpers' profile was led by recounts of their keys' holders, and by work per missing key on their event loops. Why the first 50 s were so slow is not established.
By the earlier 22 to 28 µs per share, the bound on 4 cores is 6 to 7 s.

These changes follow from that profile and from reading. **Their gains are not measured.**

| Fault | Change |
|---|---|
| A helper looked up every key that a blank peer lacks, and copied their list, in one step of its event loop | A job does the lookups, and the list is split by bucket |
| The replacement examined all confirmed ranges in one step, and doubled its list of repaired keys | Slices, and chunks of 4,096 keys |
| A range occupied the window until its slowest helper had answered, so a helper above the delay target stopped the window's growth | Each helper occupies its own part. 64 ranges can be open, and none starts while 16 have all answers |
| Background jobs had half of the cores | They have up to 8 threads |

**`scenarios/large/million-shares.toml` fails with them.** One run on 24 shared cores was stopped during its checks, so these figures come from the nodes' logs:

- The restarted node served after about 4.4 s, and finished its recovery after about 13.5 s.
- The rebuild in the flapping zone had not finished after 26 s. The later destructions therefore overlapped it, requests failed for lack of 3 shares, and no rebuild finished.
- The three largest peak RSS values were 1.77 to 1.81 GB.

The untested guess: a cut of more than 800 ms ends the pass over ranges for good (`can_gain_helpers`), and leaves the remaining keys to single repairs. The earlier code was not run in this scenario.

Still open: each change of a holder's state recounts all keys, the inventories have 256 buckets, and the entries are not compact ([share-memory.md](share-memory.md)).
