# Gains of a few percent, measured with paired clusters

## Problem

[The profile of a signature is flat](missed-cost-targets.md#profiles), so every remaining option is worth a few percent. Consecutive runs on a shared host differ by more than that.

## Method

Each variant had its own cluster, and 3 or 4 of them ran **at the same time** on 16 cores of a Zen 5 with IFMA, while compilers used the host's other 16. Each round started them in a random order, from a new copy of each executable.
The tables give the mean ratio to the unchanged build within a round, and the range of the rounds. The series with 4,000 keys shared 8 cores with the compilers. In it, two identical variants differed by 1% in the CPU time of a creation, and by 4% in that of a repair.

**Each variant needs its own file.** The first series showed 7% for the linker's order of functions, in 4 rounds of 4, and a second one showed 6%. In both, a further variant ran the same file with other allocator settings.
Twice as many nodes then shared that code, which was all that distinguished the faster variants: with separate copies, the gain was 1%. So about 6% of a signature's CPU time depends on how warm the code is in the shared caches.
It also means that nodes on one machine understate the cost of separate ones.

## The custody mix

8 nodes signed 500/s on uniform keys for 4 s. The base is 2,320 µs and 2.0 ms in the first three rows (thin LTO, 13 rounds), and 2,920 µs and 2.9 ms in the others (`arithmetic = "adx"`, no LTO, 15 rounds or 6).

| Change alone | CPU | Range | Median latency | Kept |
|---|---|---|---|---|
| A linker script puts the 2,200 hottest function names side by side, in huge pages | 0.989 | 0.97 to 1.01 | 0.992 | No: a generated list of 187 KB, and 17 s more per link |
| The same with exact symbols, which change with every version; 4 MB instead of 11 | 0.986 | 0.96 to 1.01 | 0.980 | No |
| Huge pages for the heap | 0.982 | 0.97 to 1.00 | 0.987 | No: 33 MB more per node |
| A FROST signer starts its audit sync before it computes its share | 1.001 | 0.97 to 1.03 | 0.985; Ed25519 0.969 | No |
| That, and an ECDSA holder starts it before round 1 | 1.007 | 0.97 to 1.04 | 0.966; Ed25519 0.950 | No |
| A turn skips empty pools and a clock reading, small send buffers, less zeroing of the TLS buffer | 1.003 | 0.97 to 1.03 | 0.998 | No |
| Bound: the data is on tmpfs | 0.932 | 0.92 to 0.95 | 0.859 | |
| Bound: IFMA | 0.942 | 0.93 to 0.95 | 0.945 | |

In 3 rounds that shared one file, a preloaded mimalloc took 0.98, and glibc with a longer thread cache 1.01.

**The earlier sync** splits a signer's job after the check of the client's signature, and the event loop submits the ring's write between the halves. The commit "Prototype an earlier audit sync at the signers" has it.
It would take the median of `brief` from 2.65 to about 2.56 ms, which is still a miss. In exchange, a request would queue twice at a busy signer, which is where requests become late. That cost was not measured.

We expected the sync to be half of the median. The row with tmpfs shows that it is a seventh.

## Other workloads

| Workload | Base | Change alone | CPU | Resident size |
|---|---|---|---|---|
| 6 nodes sign 3,800/s with Ed25519; 15 rounds | 782 µs | mimalloc | 1.005 | 67 MB instead of 53 |
| | | A longer thread cache | 0.999 | 58 MB |
| 8 nodes create 16,000 keys; 6 rounds | 3,650 µs | mimalloc | 0.90 | 110 MB instead of 85 |
| | | Huge pages for the heap | 0.91; 0.92 with 4,000 keys | 110 MB |
| | | glibc's heaps grow by 4 MiB, with 4,000 keys | 1.01 | Unchanged |
| | | Bound: tmpfs | 0.90 | |
| They rebuild one node's 10,000 shares | 103 µs | mimalloc; huge pages; tmpfs | 0.95; 1.02; 1.03 | |

glibc's allocator has 11% of the Ed25519 samples, and replacing it gained nothing, as in [earlier attempts](event-loop.md#wrong-guesses). A creation does gain a tenth, probably from fewer page faults of a growing heap.
That was not kept: creation is not on the path of a signature, and every node would pay 25 MB for it.

## Not tried

Profile-guided optimization would reduce the cache lines that a request touches, which the order of whole functions does not. rustc 1.95.0 crashed on it in two earlier attempts, and the compiler has not changed since.
