# A history of 100,000 changes

## Problem

A copy of the cluster state took 360 ms, on the event loop: after a rotation, for each catch-up of several entries, and for each check of repaired ranges.
Peers' changes were verified there too. A start verified 400,000 signatures of the stored state, and as many of the cluster file.
The targets were a start within 5 s, no step of the event loop over 5 ms, and 10 KB per SDK and change.

## Options

| Option | Result |
|---|---|
| Two copies that merge the new changes | The earlier design, now deleted. A rotation still copied everything, and a job could not get a copy of its own |
| Persistent maps for the tables that grow | Built, with `rpds`; `imbl` has another licence. A copy no longer depends on the history |
| A long merge runs in a job on a copy, which the node adopts if its digest is unchanged | Built. The vote record stays with the node. After 3 outdated jobs the event loop merges itself, so freezes cannot starve a rotation |
| Every merge runs in a job | Not built. Peers' messages wait for a merge, and one entry is quick |
| Verify the stored state on all cores | Not built: 17 s of CPU stay over 4 s on 4 cores |
| A MAC under the sealing key replaces the checksum, and a start skips the signatures that it covers | Built. A bare checksum would let a writer of the data volume forge changes |

The MAC's key depends on the sealing key, the cluster and the node. It does not cover the part or the offset of an append, and need not: each authenticated piece is a list of changes that this node has
verified, and a merge takes them in any order. A writer of the volume can therefore only drop or repeat some, as with an old backup. A model tester read that, and found that the simulator and the property tests
loaded every state with its signatures, which real nodes no longer do. They now skip them too.

## Results

One busy Ice Lake machine, optimized builds without LTO. The changes were not timed separately. `docs/scaling.md` has the figures of serving nodes.

| One node on 8 reserved cores | 42ad64d7, one run | Now |
|---|---|---|
| From the start until it listens | 56.9 s | 8.7 to 12.4 s in 5 runs |
| Slowest status query while it does not serve, and its cluster file forces a rotation | 2,880 ms | 282 and 842 ms; that rotation also omitted a change |

`scenarios/brief-operator-changes.toml` passed 3 runs of 3 at e5dd2b89, on an idle 32-core EPYC: maxima of 42, 63 and 42 ms.

## What is missed

- **The start.** Its 11 s of CPU are about a third lookups in the persistent trees, which miss the cache, and much of the rest is JSON: 355 MB, whose bodies are parsed several times.
  Reading and hashing those bytes would take under 1 s. Reaching that needs a stored snapshot of the records instead of a replay.
- **A rotation** of serving nodes still delays a query by 21 to 37 ms. The event loop copies, zeroes, encrypts and encodes its 3.5 MB for votes and peers.
- **A rotation that omits a change** derives all records again. That is in the job, but the profile shows about 100 ms of glibc's `malloc_consolidate` on the event loop,
  probably from freeing the old records. A node that does not serve also parses the rotation there. The first merge of a fork derives all records on the event loop.
- **Commands and SDKs** verify their whole cluster file when they read it and when they update it. An offline rotation took 77 s.

## Wrong guesses

- One waiting frame per link looked sufficient, as for unapproved keys. A test with bursts of freezes from an approved peer lost most of them, so such links have a bounded queue.
- The first measurement showed pauses of 250 ms, with or without a change. Its client shared a runtime with the submitter, and was downloading the history. They ended when both were fixed.
