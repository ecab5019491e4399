# A large catalog is copied in large pages

## Problem

With 10 million keys and 30 ms between zones, [a replacement's round](key-catalog.md#a-round-with-10-million-rows-was-bound-by-its-round-trips) took 2 to over 4 minutes, and those after a restart of all nodes 73 to over 100 s.

**Limit.** A copy receives 660 MB, which takes 5.3 s at 1 Gbit/s, and hashes each row 3 times with SHA-256, which takes about 2 s. After a restart, a node reads its rows in 1.7 s, and needs 7 round trips.

| Cause, by calculation and profile | Size |
|---|---|
| A copy had 53,000 steps, 32 at a time | 55 s. Its 29,000 steps to all 47 peers are 2.7 million frames |
| While signing waited for a core, the throttle left as few as 1 open step | Up to 32 times that |
| Each missing row took 3 steps beyond the stored summaries, and 400 such rows about 1,900 steps | 63 s with 1 open step |
| A page's decision built a map and a list of 47 reporters per row | Not measured separately |
| The window took the wait for the node's own writes for a queue on its link, and shrank the pages | Found by reading, after a copy took 59 s with 33 s of CPU |

## Changes

| Change | Gain by itself |
|---|---|
| A child that lacks 8 rows or more has pages of up to 4,096 rows, on link format 8 | By calculation 8,500 steps instead of 53,000, so 9 s of round trips |
| The throttle leaves a round 8 steps, and exempts large pages, whose work is on the catalogs' threads at a low priority | In the simulator, a throttled copy of 80,000 rows in small pages of 32 takes under 4 s |
| A round splits no prefix below the stored summaries, since each peer reads its rows either way | A third fewer steps per missing row there |
| The window counts only the peers' answers. Above 16,384 rows it grows by an eighth, and halves at 100 ms | With the next row, 24 s instead of 59 |
| IDs are compared by a plain loop | The iterators had 22% of the samples in a build without LTO |

A large page lies within 1/256 of the key IDs. A row that arrives between its fetch and its vote makes all 47 peers send the page, and at 200 creations/s that would hit most pages of a catalog of 60,000 keys.

**Argument (K2, K3).** A step decides from the same answers by the same rules; only the sizes and the number of open steps have changed. `decide_page` merges the sorted reports, and tests each set of reports once.
A node of the previous release gets no answer above 1,024 rows, and no large page is planned while one is linked. If one links later, it refuses the page, and a step that fails is planned again.

## Results

These runs had real processes on a busy machine with IFMA, the files in tmpfs, no signing load and **no delay between the nodes**, since that kernel has no netem. So they show the CPU time, and the simulator's tests the round trips.
6f5ce54e had thin LTO. The new code was an incremental build without it, whose arithmetic alone took 45% longer. The added rows named an unknown layout. Before the restart, 7 of 12 nodes lacked 400 rows, or 100 of the 60,000.

| Rows; nodes; cores | Measure, s | 6f5ce54e | Large pages |
|---|---|---|---|
| 10 million; 12; 8 | A replacement's round | 40.4; 59.8 | 26.3; 24.1 |
| | Its CPU: catalog thread and event loop | 22.4 and 13.1; 24.9 and 17.4 | 19.3 and 6.4; 18.2 and 6.2 |
| | All nodes restart, until the last round | 9.5; 13.7 | 11.1; 10.2 |
| 60,000; 48; 16 | The rounds of 16 replacements | 1.7; 2.0; 1.6 | 1.8; 1.7; 1.9 |
| | All nodes restart, until the last round | 4.6; 4.7; 4.2 | 6.3; 5.2; 5.4 |
| 1.2 million real keys; 6; 16 | A replacement's round, after its rebuild | 6.7 | 3.9 |

The second run of 6f5ce54e with 10 million rows shared its cores with compilers. With 60,000 rows the shared cores are the limit: a replacement uses 0.6 s of CPU and each peer 0.45 s, before and after.

**The target of 30 s from the replacement's start is not shown.** The rebuild comes first, and the copy is now bound by one thread, with 1.8 µs per row in that build. Its profile is flat: the files take about two thirds,
because a shard is rewritten 2.4 times during a copy. No run had 48 machines or a signing load.

## Not built

| Option | Why not |
|---|---|
| Rows of 41 bytes on the wire, as in the files | It needs a second answer and a second digest. The bytes are not the limit |
| Large pages for scattered rows | After a restart of all nodes, each would hash 47 times most of its catalog |
| Cached digests of pages | It would help 16 replacements at once, but their pages differ with their windows |
