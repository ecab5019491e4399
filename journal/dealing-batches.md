# A bulk creation shares its packets and commits

## Problem

Creating 60,000 keys on 48 machines with 2 cores took 15 s at a082da2f, and 22.5 s at 6f5ce54e on other hosts. The tunnels took 27% of the machines, the nodes 27%, and 33% were idle.

A key has 72 frames on 20 of the cell's 2,256 links. At 4,500 keys/s a link has 144 frames per second, and [pacing](write-pacing.md) wrote it up to 100 times. So nearly every frame had a packet, and nearly every record a commit.
Both costs are per second, not per key, so they take the same part of a slow machine at any rate. Every key needs all 5 holders, so that machine sets the pace.

**Limit.** The arithmetic takes 1.6 s. The CPU time that those machines used at ba1d1eef would allow 6 s. One key has 14 one-way delays and 5 syncs in series.

## Changes

| Change | Reason |
|---|---|
| Background frames wait for up to 0.5 ms per cell peer, in proportion to the node's open dealings | A node then sends at most 2,000 small packets per second in any cell. A single creation waits for nothing |
| The share store commits at most 4 times in that interval | Group commit alone needs a slow disk |
| The SDK keeps up to 256 keys per node in flight instead of 128 | The longer latency needs it |
| Its window grows by the ratio of the target to a batch's duration, and a slow round halves it | See the run on separate machines |
| An acknowledgement within the first 250 ms saves the first repetition of a row's attestation | A repetition has 215 attestations, and came when the cell was busiest. Not timed separately |

**Argument (K1).** The quorum, the timeout and the later repetitions are unchanged. A corrupt node can delay the first repetition from 250 to 500 ms, of a timeout of at least 1 s. No other change touches a message or its order.

## Results

Each row is one run of ECDSA keys, with the stores in tmpfs, on 16 cores of a busy machine with IFMA, without LTO. The interval was 0.8 ms per peer, from 48 open dealings.

| Nodes; variant | TCP segments per key | CPU per key, ms: all; event loop; storage |
|---|---|---|
| 48; before, while compilers took more of the cores | 150 | 14.0; 9.2; 1.42 |
| 48; frames wait | 56 | 8.5; 4.9; 1.05 |
| 48; commits too | 53 | 8.3; 4.9; 0.92 |
| 48; background slices too | 53 | 8.2; 4.8; 0.91 |
| 12; before | 6.1 | 3.9; 1.5; 0.71 |
| 12; all three, at 9 ms | 4.5 | 3.6; 1.4; 0.59 |
| 12; frames wait 38 ms | 2.4 | 3.7; 1.4; 0.66 |
| 12; commits too | 2.4 | 3.4; 1.4; 0.42 |

The first row overstates the gain. In two later alternating runs, 6f5ce54e had 77 and 80 segments per key, a082da2f 51 and 55, and this change 53 and 55. Their CPU times are not comparable, since only this build lacked LTO.
Nodes that share saturated cores already batch, so one machine understates what separate ones gain.

**On 48 machines, ba1d1eef took 13.1 s,** in one run on quieter hosts. The tunnels took 15%, and 48% were idle. A key took 0.6 s in the nodes, and the peak was about 8,500 keys/s.
The SDK's window needed 2.5 s to open. Then one stall of a second made all 24 batches slow, each took one off the window, and reopening it cost another 3 s.
The window's present rule and the interval of 0.5 ms follow from that run.

[margin-results.md](margin-results.md) has the final runs, including slower ones.

## Not kept

| Option | Why not |
|---|---|
| Background slices that wait an eighth of the interval, so that jobs share wake-ups | Within the noise |
| A first window of 4 batches | Their duration includes their queue, and becomes the baseline. The window then settled at 20 batches instead of 12 in the unit test |
| Any acknowledgement saves the next repetition | A corrupt witness could attest to one node per interval, until the timeout |
| Request IDs that are chosen for common holders | 60,000 keys have almost no set in common among 1.7 million, and a search would skew the placement |
| Placing an announced row once instead of 5 times | By the profile, 2% of a node. All handlers of the catalog have about 14% |
