# The missed targets of cost and latency

For each: the result, the profile, the least possible, the attempts, and what stands in the way. [performance.md](../docs/reference/performance.md) has the results of aa4e2231 for `brief`, and of 79dbac28 for the rest, on a Zen 3 without IFMA.
Only the median with syncs of 3 ms meets its target, with 6.2 ms.

## Profiles

These are shares of the node processes' samples on 16 cores of a Zen 5 with IFMA, without LTO, while compilers used the host's other cores. Each is one run of a commit from the two hours before aa4e2231, with 77,000 to 312,000 call graphs.
The kernel's workers add 8%, 4% and 1%.

| Part, in percent | The mix: 24 nodes, 2,000/s, 2,170 µs | ECDSA with a third of 15 nodes down: 1,500/s, 3,600 µs | Creation: 48 nodes, Ed25519 and BIP-340, 6,180 µs |
|---|---|---|---|
| Cryptography in jobs, with the client's signature | 15 | 14 | 23: combining dealings 10, endorsements 9, dealing 4 |
| VOLEs and other background jobs | 1 | 28 | |
| Peer sockets, with the receiver's wake-up | 19 | 11 | 11 |
| TLS and framing | 8 | 8 | 7 |
| The protocol's handlers | 13 | 7 | 12 |
| The audit ring; the log | 10; 5 | 6; 2 | 0; 3 |
| HTTP/2 and JSON | 9 | 5 | 2 |
| `epoll_wait` and Tokio | 8 | 4 | 2 |
| The allocator | 5 | 7 | 6 |
| The share store | | | 20 |
| The catalog | 1 | | 7 |
| The driver and the pools | 6 | 8 | 8 |

FROST near saturation, on 24 nodes of that machine, by the symbol of each of 160,000 samples. Some requests were late.

| Percent | Cryptography and hashes | Kernel | Audit | Protocol | Allocator; copies | HTTP, JSON and TLS | Other |
|---|---|---|---|---|---|---|---|
| Ed25519, 15,000/s, 764 µs | 26 | 15 | 12 | 12 | 11; 5 | 8 | 11 |
| BIP-340, 12,500/s, 815 µs | 19 | 20 | 13 | 12 | 9; 4 | 9 | 13 |

## `brief`: CPU time

**Result.** 0.80, 0.71 and 0.65 of 35302c95, against 0.5. The host's steal time fell in the same order. Earlier series on quiet hosts had 0.67.

**Least possible.** About 800 µs with IFMA: 350 for bare TCP messages with their wake-ups, 260 for the cryptography, and 180 for three ring writes.

**Attempts.** [The ring](audit-ring.md), [20 messages, huge code pages and compiler settings](signing-cpu.md), and [the ADX back end](adx-arithmetic.md) were kept.
[Function order, a huge-page heap, two allocator changes and a leaner turn](paired-clusters.md) gained at most 2% each, and were not.

**In the way.** The target needs a quarter less, and the largest part has 19%. The same cryptography takes about 180 µs per signature of the mix when it is warm, and 330 in the node. All code runs that cold:
IFMA saves only 6%, a disk that costs nothing 7%, and twice as many nodes on one copy of the code 6%. Only fewer wake-ups per signature would change that. [Pacing](write-pacing.md) provides them under load, at the cost of latency.

## `brief`: median and maximum

**Result.** Medians of 4.1, 3.3 and 2.7 ms against 2.5, and maxima of 38, 30 and 22 ms against 20.

**Least possible.** 0.7 ms: the one-way delays over loopback, one ring write, and the cryptography in series.

**Attempts.** [An earlier sync](paired-clusters.md#the-custody-mix) gains 3.4%, which is not enough. With IFMA, 24 nodes at half the rate had medians of 1.9 and 2.2 ms.

**In the way.** The median on tmpfs is only 14% lower. The rest is the cold code above, behind 8 to 10 wake-ups in series, as counted from the hand-offs, including those of the load generator. [The maxima](signing-cpu.md#the-maxima) followed the replacement's approval when they were last traced.

## The ratios to the libraries

The budget is the library's time divided by the target. This table has the fastest of 7 rounds on the Zen 5, in µs. The cluster's ratios with IFMA were **not measured again**; at 7cac30c3 on a Xeon they were 11.9, 1.6, 1.0 and 8.1.

| Operation | Ratio without IFMA; target | Library | Budget | Our cryptography | Bound, as in [the roofline](../docs/reference/performance.md#roofline) |
|---|---|---|---|---|---|
| ECDSA | 10.3; 20 | 24,900 | 1,240 | 191 | 630 |
| Ed25519 | 1.2; 4 | 1,200 | 300 | 143 | 385 |
| BIP-340 | 0.8; 3 | 830 | 277 | 126 | 370 |
| Repair | 6.0; 20 | 573 | 29 | 13 | 18 to 22 |
| Ed25519 creation | 1.1; 3 | 9,950 | 3,320 | 861 | 1,400 |
| BIP-340 creation | 0.6; 3 | 5,420 | 1,810 | 917 | 1,450 |

**ECDSA** has the profile, the attempts and the obstacle of `brief`. With [three holders](three-holder-capacity.md), cryptography is 42%, and the cluster is within 1.6 times its bound.

**Ed25519 and BIP-340.** The bounds exceed the budgets unless signatures share their packets and ring writes. They do near saturation, with 2 to 3 segments each, but the audit log and the kernel then still take 210 and 270 µs, where the budgets leave 160 and 150.
Only requests that share their HTTP call, client signature and audit record could fit. [Allocators](paired-clusters.md#other-workloads), [pacing and inline jobs](event-loop.md) and [the arithmetic](curve-arithmetic.md) were the attempts.

**Repair.** [rebuild-cost.md](rebuild-cost.md#the-cost-with-ranges) has the profile and the bound for 48 nodes, and [range-repair.md](range-repair.md) the attempts. The 12 nodes of `cost-repair-large` took 85 µs with IFMA.
During that rebuild, the replacement's checks had 16% of the samples, the contributions 13%, other jobs 15%, the store 8% and the audit log 7%. Another 16% compressed audit files, which probably held mostly the events of the keys' creation.
The three kinds of jobs alone exceed the budget. mimalloc gained 5%, which is about the noise.

**Creation.** The bound adds to the cryptography, by estimate, 20 sealed writes of 1 KB at 6 µs, and 70 frames at 6 µs. The jobs take 1,400 µs in the node, and the store 1,200, of which over a quarter is `fdatasync`.
tmpfs gained only 10%, as did [mimalloc or a huge-page heap](paired-clusters.md#other-workloads), for 25 MB per node. [Larger commits](event-loop.md#options) gained 1.5%.
The cost grows with the cell, since fewer frames share a packet: without IFMA, 12 nodes took 5,520 µs and 48 took 8,970. Dealing many keys to one holder set in one message would remove that, and is another protocol.

## Separate machines

[time-breakdown.md](time-breakdown.md) has the median and both peak rates, with their limits and profiles, and [write-pacing.md](write-pacing.md) and [event-loop.md](event-loop.md#pacing-by-load) the attempts.
At the peak, sending takes 42% of the machines and computing 22%, so the packets and their tunnels stand in the way.

## Also found

- `slow-rebuild` failed 6 of 13 runs on the Zen 3, and passed 9 of 9 on the Zen 5. In the 5 failures that were examined, the first late request began within 0.5 s of the load, 4 s before the fault. Traffic that remains from the keys' creation may fill the links of 10 Mbit/s. That was not traced.
- A command of the CLI takes 24 ms on the Zen 3, where it took 11 ms at 7cac30c3 on a Xeon. The two were not compared on one machine.
- A replacement has its ECDSA setups 1.2 s later than at 35302c95. That is unchanged.
