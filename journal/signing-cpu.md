# The CPU time of a signature outside the audit log

## Problem

The target for `brief` is half the CPU time of 35302c95. The bound is about 800 µs with IFMA: bare TCP messages with their wake-ups, the cryptography, and three ring writes.

## Profile

12 nodes signed 1,000/s of the custody mix on 8 cores of an Ice Lake virtual machine, with their data on tmpfs. They took 3,180 µs per signature, of which the audit threads had 21%.
The table divides the event loop's 2,480 µs, from call graphs of 29,500 samples.

| Part | Share |
|---|---|
| Signing jobs, mostly curve arithmetic | 24%; 34% with `arithmetic = "library"` |
| Sends and receives in the kernel, with the peer's wake-up | 15% |
| `epoll_wait`, the context switch and Tokio's driver | 13% |
| HTTP/2, routing, JSON and the first check of the client | 12% |
| The protocol's handlers | 12% |
| TLS and the framing of peers | 8% |
| The allocator, outside the rows above | 6% |
| Waking the audit thread | 3% |
| The rest of the driver | 7% |

Outside the kernel, the allocator and the curve kernels, no function has 0.7%. Code runs cold: each message wakes a process on some idle core, for about 100 µs.
So the options that act on all code at once were tried first.

## Options

Three clusters of 7 nodes at 400/s ran **at the same time** on the same 8 cores, 3 times. Other programs loaded the host, so compare only within a series.
The figures are µs per signature, each row in ascending order.

| Series | Variant | CPU | Kept |
|---|---|---|---|
| 1 | Thin LTO | 3,020; 3,101; 3,269 | |
| 1 | Huge pages for the heap | 2,959; 3,165; 3,210 | No: within the noise, and 30 MB more |
| 1 | A longer thread cache in glibc's allocator | 3,012; 3,053; 3,152 | No: within the noise |
| 2 | Thin LTO | 3,332; 3,366; 3,477 | |
| 2 | A private copy of the code in huge pages | 3,673; 3,681; 3,762 | No: 9% **worse** |
| 2 | That, and mimalloc | 3,607; 3,610; 3,757 | No: 1% for 20 MB |
| 3 | Thin LTO | 2,969; 3,078; 3,452 | |
| 3 | Fat LTO, one codegen unit | 2,761; 2,796; 3,139 | As `--profile production` |
| 3 | That, and the file's own pages collapsed into huge ones | 2,593; 2,654; 3,185 | Yes |
| 4 | Thin LTO; two clusters, a later commit | 3,162; 3,180; 3,193 | |
| 4 | That, and collapsed pages | 3,038; 3,060; 3,078 | Yes |

In two runs of series 3, the host stalled all variants, and requests were late. The undisturbed run had 2,969, 2,796 and 2,593.

**Huge pages must stay shared.** We expected a private copy to bound the gain. It lost, probably because the nodes of one machine then no longer share the code in the caches.
The executable is therefore linked with segments aligned to 2 MiB, and a node asks the kernel to collapse the page cache's own pages. A kernel or file system that cannot do that
refuses, which has no other effect. The alignment costs 9 bits of the randomization of the executable's address, and the resident size includes up to 30 MB of shared code.

**Fat LTO is a profile of its own.** Its link took 12 minutes on one core, which CI and every `cargo install` would pay. `panic = "abort"` was left out, because the conversion of a damaged
redb catalog catches panics.

**One multiplication for `a·G + b·P` on secp256k1 without IFMA.** libsecp256k1 exports it only as the recovery of an ECDSA key, whose equation can be solved for any `a`, `b` and `P`.
Both variants of the `schnorr` benchmark ran at the same time on one core, 3 times; these are the fastest calls, in µs:

| BIP-340 | Two multiplications | Recovery |
|---|---|---|
| Combine a creation | 406; 386; 372 | 344; 331; 321 |
| Verify from bytes | 65; 65; 61 | 55; 51; 50 |
| Aggregate and verify | 57; 56; 52 | 58; 48; 46 |

## Not built

| Idea | Why not |
|---|---|
| BIP-340 signers receive only the sums of the nonces, as in BIP 445 | It saves 8 decompressions, about 4% of that scheme, and changes the protocol's messages and checks |
| A faster comb for Ed25519 without IFMA | Client checks are 8% of the loop, and endorsements 15% of a creation. `curve25519-dalek` exports no addition of a precomputed affine point, and that back end must use only library arithmetic |
| A record layer of our own instead of rustls's buffers | About 4% by the profile, for our own code in TLS |
| Pinning each node to a core | It helps only where nodes share a machine |
| Fewer heartbeats | See below |

## Idle nodes

48 idle nodes used 6.5 ms of CPU per second each, or 138 µs per heartbeat. Sends, receives and wake-ups are 43% of that, the frames 25%, and the tick's own work 10%.
The cost is one packet and one wake-up per link and second, and failure detection needs those packets. Ticks that are aligned within a cell would let the 47 heartbeats share a few wake-ups,
but would also make all nodes of one machine busy at once. A longer sleep of an idle loop would delay its first request. Neither was tried, so **the idle cost is unchanged**.

## Result

[Later profiles](missed-cost-targets.md) have the final figures. Against 35302c95, with the audit log's ring and the 20 messages, `brief` took 2,487, 2,489 and 2,506 µs instead of 3,644, 3,720 and 3,735, without IFMA.
Its maxima were 21, 17 and 59 ms; the cause of the last was not examined. These got worse:

| | 35302c95 | b71591ed |
|---|---|---|
| Peak resident size, with the shared code, MB | 60 | 81 to 82 |
| The replacement is ready, s | 4.2 to 4.4 | 5.4 to 5.6 |
| Creating 60,000 keys, s | 21.3 to 21.7 | 20.9 to 23.3 |

## The three-holder regression

The first profile of 48 nodes with the new planner showed **27 to 31% of the ECDSA requests on three holders**, with every node healthy, and 39 KB of peer traffic per signature instead of 7.6.
The planner took a holder's `Point` as its answer to a proposal, but with 20 messages that point travels in the `Fragment`. Each proposal stayed unanswered, so its holder counted as silent once their link was quiet.
The simulator missed it: its one key made all 4 holders silent at once, so the coordinator probed them and still used five. `request_after_an_idle_period_probes_no_holder` now fails without the fix.
The median fell from 3.5 to 2.1 ms, and the CPU time from 2,721 to 2,538 µs (one run each, on 22 Xeon cores without LTO, with the libraries).

## Profile with ADX

48 nodes ran `brief` for 12 s with 12,000 keys on those cores, with `arithmetic = "adx"` and without LTO: 2,265 µs per signature. These are 20,900 call graphs, with the kernel's workers.

| Part | Share | Could save, by estimate |
|---|---|---|
| Signing jobs and the first check of the client | 27% | IFMA saves half |
| The protocol's handlers | 13% | 2% with flat maps of the peers, for about 12 B-trees |
| Peer sockets and `epoll_wait`, with the wake-ups | 12% | 2 to 4% with a star of 16 messages |
| HTTP/2, routing and JSON | 7% | 3% with a leaner stack |
| TLS, framing and encoding of peer messages | 8% | 3% with our own record layer |
| The ring's writes: the loop, the `io_uring` thread, and the kernel's workers | 1.5%; 3.3%; 1.7% | Nothing, while 3 signers sync |
| Encoding and writing the audit log | 4% | 1% |
| Tokio and the rest of a turn | 8% | 2% |
| VOLEs, setups, the catalog and the rebuild | 7% | |

No function outside the curves and the kernel has more than 3%, and those are `memmove`, the B-tree search and `malloc`, each with dozens of callers below 0.4%. The same requests cost a third on saturated cores, so
most of each row is the first touch of cold code and data after a wake-up. All the estimates together would just reach the target, each for 1 to 4% and new code of our own. **None was built.**

Compiler settings, on an idle EPYC without IFMA, in 3 alternating runs of 48 nodes on uniform keys:

| Build | CPU per signature, µs | Median, ms | Kept |
|---|---|---|---|
| Thin LTO | 2,333; 2,342; 2,262 | 2.73 to 2.76 | |
| One codegen unit in the libraries | 2,207; 2,229; 2,308 | 2.60 to 2.67 | No: the ranges overlap, and `--profile production` has it |
| `opt-level = "s"` outside the cryptography | 2,886; 2,846; 2,812 | 3.02 to 3.11 | No |

We guessed that cold code would gain from being small. It lost 23%, so inlining matters more than size, and profile-guided optimization is the next thing to try once rustc no longer crashes on it.

## The maxima

In 4 runs on 22 cores, every request over 25 ms began 30 to 70 ms after the `replace`, on disk (maxima of 50 and 64 ms) and on tmpfs (25 and 39 ms). The others over 10 ms were mostly the first requests of the load.
In those 60 ms, all 48 nodes verify the votes on the approval on their event loops, which is about 22% of the samples, then store it and connect to the replacement, while the harness uses up to 7 cores to submit it.
One machine does all that at once. A node's own part is about 4 ms, which is what separate machines should see.

## Delayed acknowledgements

Where packets cost more than the nodes, pure ACKs looked like half of them. They are a quarter: 48 nodes sent 23.3 and 23.8 TCP segments per signature, of which 17.6 and 17.9 had data. Clearing `TCP_QUICKACK` before each
read left 21.9, with the same CPU time. That would also inflate TCP's round-trip estimate, and so its recovery from a loss. It was not kept.

## Memory and readiness

Of the 20 MB by which a node's resident size has grown, 18 are pages of the executable, which the huge code pages map whole and the nodes of one machine share. The heap grew by 2.4 MB.

A replacement is `ready` once it has its 47 ECDSA setups, which only three holders need. They run one at a time, each followed by a pause of 4 times its duration. With the libraries, their CPU time at the replacement
is unchanged (0.87 and 0.92 s at 35302c95; 0.82 and 0.85 s now), but it was ready after 4.9 and 5.0 s instead of 3.9 and 4.2. So the pauses are longer or more numerous; which was not isolated.

## FROST and the libraries

With IFMA, a quarter of `givre`'s time is 302 µs, of which our cryptography takes 212 when warm. A third of `schnorr_fun`'s is 242, of which it takes 175. 48 nodes at 22,000 Ed25519 signatures/s took 741 µs, in 14,700 call graphs:

| Part | Share |
|---|---|
| Curve arithmetic and its hashes | 41% |
| The audit log: encoding, the ring with its kernel workers, hashing and compression | 16% |
| Peer sockets, TLS and framing | 11% |
| HTTP/2 and JSON | 10% |
| The protocol's handlers | 9% |
| Tokio, `epoll_wait` and the rest | 13% |

The audit log alone exceeds what either target leaves, so no tuning reaches them at this rate. Only requests that share their HTTP call, client signature and audit record could. [Key creation and repair](missed-cost-targets.md#the-ratios-to-the-libraries)
were profiled later.

## Two series of `brief` without IFMA

Three runs that alternated with 35302c95 took 2,213, 2,281 and 2,288 µs at 759de705, against 3,420, 3,417 and 3,568: a ratio of 0.67, as at b71591ed. Their maxima were 20.2, 15.9 and 17.1 ms.
An earlier series on another host, without a baseline, had 2,447 to 2,537 µs and maxima of 34 to 35 ms. So the ADX back end's 5% does not show in the ratio, and what offsets it is unknown.
