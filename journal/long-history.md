# A history of 100,000 changes

## Problem

A copy of the cluster state took 360 ms, on the event loop: after a rotation, for each catch-up of several entries, and for each check of repaired ranges.
Peers' changes were verified there too. A start verified 400,000 signatures of the stored state, and as many of the cluster file.
The targets were a start within 5 s, no step of the event loop over 5 ms, and 10 KB per SDK and change.

## Options

| Option | Result |
|---|---|
| Two copies that merge the new changes | The earlier design, now deleted. A rotation still copied everything, and a job could not get a copy of its own |
| Persistent maps for the tables that grow | Built, at first with `rpds`; `imbl` has another licence. A copy no longer depends on the history |
| A long merge runs in a job on a copy, which the node adopts if its digest is unchanged | Built. The vote record stays with the node. After 3 outdated jobs the event loop merges itself, so freezes cannot starve a rotation |
| Every merge runs in a job | Not built. Peers' messages wait for a merge, and one entry is quick |
| Verify the stored state on all cores | Not built: 17 s of CPU stay over 4 s on 4 cores |
| A MAC under the sealing key replaces the checksum, and a start skips the signatures that it covers | Built. A bare checksum would let a writer of the data volume forge changes |

The MAC's key depends on the sealing key, the cluster and the node. It does not cover the part or the offset of an append, and need not: each authenticated piece is a list of changes that this node has
verified, and a merge takes them in any order. A writer of the volume can therefore only drop or repeat some, as with an old backup. A model tester read that, and found that the simulator and the property tests
loaded every state with its signatures, which real nodes no longer do. They now skip them too.

## Results

One busy Ice Lake machine, optimized builds without LTO. The changes were not timed separately. `docs/reference/scaling.md` has the figures of serving nodes.

| One node on 8 reserved cores | 42ad64d7, one run | Now |
|---|---|---|
| From the start until it listens | 56.9 s | 8.7 to 12.4 s in 5 runs |
| Slowest status query while it does not serve, and its cluster file forces a rotation | 2,880 ms | 282 and 842 ms; that rotation also omitted a change |

`scenarios/brief-operator-changes.toml` passed 3 runs of 3 at e5dd2b89, on an idle 32-core EPYC: maxima of 42, 63 and 42 ms.

## Commands

A command verified 400,000 signatures one by one when it read its cluster file, and again for each of up to 3 updates, while it held the file's lock.

| Option | Result |
|---|---|
| A stored record that a file is verified | Rejected. Whoever copies or forges that record skips the check |
| A flag with which a merge assumes valid signatures | Rejected. Commands merge the same changes again in several places, and each would need it |
| A change's text keeps its hash, its header and the tags of its valid signatures, which batches verify on all cores | Built. Clones share them, and no rule changes. A failed batch records nothing. A model tester read the change |
| An update verifies nothing if the file has only changes of the writer's state | Built. It no longer reports a damaged signature in the file's copy of such a change; the next load does |
| Chunks of B-trees instead of the red-black trees of `rpds` | Built. Those missed the cache twice on each of 17 levels |

`layout set-rate` and a node's restart on 4 reserved cores of a busy Ice Lake machine, with all files in memory, in builds without LTO, alternately:

| | 00e46ed1 | 83d756b4 with these changes |
|---|---|---|
| Command, s | 56.9, 54.5, 51.4 | 11.4, 12.7, 11.1 |
| Start until the node listens, s | 7.6, 6.8, 6.7 | 5.6, 5.8, 6.1 |
| Its peak memory, MB | 562 | 624 |

Before the B-trees and two removed lookups, one `client enroll` took 20.8 CPU seconds, and a start 7.7 to 8.4, both on contended cores. The other changes were not timed separately.
In that command's profile the signatures had 12%, the 3 updates 29%, the replay 20% and the copies of the history for its checks 18%. Each update still parses and rewrites 189 MB of JSON.
Reading and hashing the file once would take 0.5 s, and that needs a file format to which a command can append.

## An attempt with more threads

At 8b8c370a, `layout set-rate` took 10.3 s and 11.1 CPU seconds on 4 cores. Its profile is flat: copying memory has 7.7%, the signatures' vector arithmetic about 7%, and the search for a version separator
in the cluster file 4.5%. In a trace of 10.8 s, 5.8 s passed before the second read of that file. It was read 4 times, and written once.

Two prototypes on af951790 were timed alternately, in builds without LTO, on 3 cores of a machine with a load average over 200:

| Prototype | Without it, s | With it, s |
|---|---|---|
| Command: `contains` finds that there is no separator, an update parses the omitted changes on another thread, and 4 threads hash the file's changes | 13.7, 10.8, 10.5 | 13.4, 9.9, 9.0 |
| Start: the same search, and a thread parses and hashes the cluster file beside the replay | 4.8, 5.4, 5.2 | 4.7, 4.4, 5.1 |

Neither was kept. The gains of 0.1 to 1.5 s are as large as the noise, and leave the delay. The second also took the cluster ID from the file's first bytes, and found a malformed file only after it had opened the data directory.
The parts were not timed separately.

## What is missed

- **The start** misses 5 s by up to 1.1 s. Before the B-trees, the replay had 61% of its profile, parsing the stored state 14% and the cluster file 13%: 355 MB of JSON on one thread.
  Parsing that file beside the replay saved 0.1 to 1 s in the prototype above. Reading and hashing those bytes would take under 1 s. Reaching that needs a stored snapshot of the records instead of a replay.
  A later profile of 5.1 s on an EPYC had 2.7 s of replay, 0.8 and 0.6 s for the two parses, and 0.5 s for comparing the cluster file. The replay parsed each listed change twice, and now does so once.
  That and a thread which hashed the texts beside the replay showed no gain: 4.2, 4.8 and 5.0 s against 3.8, 4.9 and 4.0 s, alternately on 4 cores of a shared machine. The thread was removed (it is in bc2ce16d).
- **A rotation** of serving nodes still delays a query by 21 to 37 ms. The event loop copies, zeroes, encrypts and encodes its 3.5 MB for votes and peers.
- **A rotation that omits a change** derives all records again. That is in the job, but the profile shows about 100 ms of glibc's `malloc_consolidate` on the event loop,
  probably from freeing the old records. A node that does not serve also parses the rotation there. The first merge of a fork derives all records on the event loop.

## Wrong guesses

- One waiting frame per link looked sufficient, as for unapproved keys. A test with bursts of freezes from an approved peer lost most of them, so such links have a bounded queue.
- The first measurement showed pauses of 250 ms, with or without a change. Its client shared a runtime with the submitter, and was downloading the history. They ended when both were fixed.
