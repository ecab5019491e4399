# Pools of VOLEs, and the base-16 VOLE

## Problem

A three-holder ECDSA signature sent 360 KB, all on its request's path. On 48 separate machines with one zone cut off, the last three holders
of the hottest key were short of capacity, and 4,000 requests/s left about 430/s late. The five-holder protocol cannot run then. It also
leaves the links idle, so TCP's windows are small just when a failure needs them.

## Options

`cost-ecdsa-three` (1,500 signatures/s on 3 nodes, 15 s) and `cargo bench --bench ecdsa`, on an idle 32-core AMD EPYC without AVX-512. The commits
ran alternately, 3 times with the default arithmetic and 3 times with the libraries, which are the same code on that processor. The pools are at 9be6c3b.

| | 04cd142 | Pool, binary VOLE | Pool, base-16 VOLE |
|---|---|---|---|
| Cryptography per signature, ms | 2.56 to 2.85 | 2.48 to 3.13 | 3.05 to 3.92 |
| Node CPU per signature, ms | 4.20 to 4.96 | 4.20 to 5.15 | 4.70 to 5.31 |
| Its median, against 04cd142 | 1 | 1.04 | 1.17 |
| Loopback bytes per signature, clients included | 365 to 371 KB | 371 to 373 KB | 120 to 121 KB |
| Loopback packets per signature | 12.9 to 13.4 | 12.5 to 13.9 | 6.1 to 6.5 |
| Late, of 22,880 | 0, 0, 35, 299, 1,468, 5,444 | 2,954 to 6,597, with failures | 0 in all 6 |
| Maximum latency | 63 ms to 5 s | 6.6 to 10 s | 68 to 119 ms |

The base-16 VOLE is the best overall: a third of the bytes and half of the packets. It misses the target of 1.1 times the CPU on this processor.
The pool with the binary VOLE was worse than no pool at this load; see [Overload](#overload). The coordinator's queue and the transport also
changed between the two commits, so only the last two columns differ in the VOLE alone.

On 48 two-core machines with a zone cut off (`zone-cut-peak.toml`, d7b7e98, one run each on one cluster), the base-16 VOLE also wins. Without pools, 04cd142 had reached 2,500/s on another cluster.

| Arithmetic | Figure | Pool, binary VOLE | Pool, base-16 VOLE |
|---|---|---|---|
| AVX-512 IFMA | Rate at the first late request | 1,722 | 5,538 |
| | On time, of 7,018/s | 6,054 | 6,902 |
| Libraries | Rate at the first late request | 2,983 | 4,176 |
| | On time, of 7,018/s | 5,446 | 6,304 |

## The arithmetic

One side of a base-16 VOLE needs 6,176 BLAKE3 compressions: 1,024 for the extension, 1,568 for inner nodes and 3,584 for leaves. With 16 lanes and
about 250 cycles per pass, both sides need 50 µs, or about 70 µs with the transcript hashes and the sums. That is the roofline.

| Change | Effect |
|---|---|
| Word-major trees, with the children of node `p` at `p` and `p + 2^l`, and each leaf sum fused with its reduction | With AVX-512, in one run on a busy machine, the fastest VOLE took 125 µs, 1.45 times the binary one. A prototype with the usual numbering took 1.8 times |
| The same source with AVX2 | 266 to 358 µs, about 1.5 times the binary one |
| Zeros that fill a hashed buffer to a multiple of 4 chunks | The `blake3` crate was a quarter of the AVX-512 profile, because it hashes fewer than 4 chunks serially. We expected 15%. With AVX2, 6 VOLEs took 1,565 to 1,673 µs (once 2,147) against 1,628 to 1,785: about 2%, within the noise. Not measured with AVX-512 |

Hashing the trees and columns is half of the time. Fewer compressions would need another construction: a leaf uses 96 of 128 output bytes.

## Sizing and scheduling

These results are from the simulator.

| Attempt | Result |
|---|---|
| The coordinator waits for its own refill, and then proposes | Not built: the signers' refills would follow its own, so an empty pool would double the latency |
| It proposes at once, without round 1 | An empty pool adds one round trip. But the delay caused hedges, until the planner was told of it |
| Those proposals were sent before queued round 1 jobs had finished | They took the signers' last VOLEs from the earlier attempts, which were then hedged. An empty job now keeps the order |
| 4 VOLEs in an idle pool | One fan-out to 6 quorums emptied it. Two paused holders at a round trip of 60 ms, 0.6 s after the load began, cost 377 ms. A minimum demand of 64 requests/s gives 274 ms |
| Each node estimates the demand by itself | A signer sees only the attempts that select it. It now counts each twice, and a refill carries the receiver's estimate |
| A reserve grows by one batch per round trip | Too slow: a zone cut 0.5 s after the load began cost 300 ms. The window now follows the throughput, like TCP's slow start |
| Round 2 travels with the fragment | 12 packets instead of 14. The coordinator then cannot tell which signer has stopped, so it applies only below a round trip of 10 ms |
| The coordinator's round 3 and its aggregation share a job | 4.75 jobs per signature with refills, instead of 5.75. Without it, two overload tests failed |

Revealing the gadget seed before round 1 seemed to need another message; see [below](#a-surplus-of-seconds).

A model review found that round 1 messages which precede their proposal kept their halves across a suspension. They are now erased with the pool.

## Overload

On 48 machines with a zone cut off, the first request was late at 5,300/s, where 04cd142 reached 2,500/s. Above 7,000/s, sessions ran into their
timeout. In an overloaded local run, 93% of the VOLEs were requested for sessions that already waited. Three properties of the first design contributed:

- The reserve covered 100 ms, but under load a refill passes three job queues and takes longer.
- Once a pool was empty, only the waiting sessions' refills had the signing priority. Those that would have restored the reserve stayed behind them.
- Up to 256 VOLEs could have the signing priority. In the binary construction they filled a link's queue, which then dropped frames.

The reserve now follows the measured refill time, and the refills of an empty pool have the signing priority, up to 48 VOLEs on a
local link. The table above predates these changes, and their effect on real nodes has not been measured on an idle machine.
[zone-return.md](zone-return.md) shows how that reserve fed an overload, and what replaced it.

## The CPU of three holders, again

`cost-ecdsa-three` took 1.16 times the CPU of 04cd142 without IFMA, against a target of 1.1. No change below alters a byte of the protocol.

| Part | Nodes on Zen 5 with IFMA | Cryptography alone, limited to AVX2 |
|---|---|---|
| Expansion of seeds and trees | 17% | 36% |
| Transcript hashes | 5% | 6% |
| Sums, gadget products, check 1, transposition | 9% | 8% |
| Curve | 13% | 40% |
| Allocation, copies and zeroing | 15% | 3% |
| Kernel, mostly wake-ups | 14% | |

With AVX2, 16 compressions are about 1,850 vector operations, or 460 cycles. By `llvm-mca`, Zen 3 takes 790, because two states do not fit 16 registers.
So a perfect kernel would save 15% of the cryptography. The curve part is 30 fixed-base and 12 variable-base products inside libsecp256k1.

| Attempt | Result |
|---|---|
| One compression at a time with AVX2, which has 10% fewer instructions | Zen 3: the same for the base-16 VOLE (1,529 against 1,535 µs), and 11% slower for the binary one. We had blamed the spills, but the dependency chains cost more. Reverted |
| All 8 independent calls of `G` line by line | Zen 5: 140 against 151 ns per 16 pads with AVX-512, and 677 against 494 with AVX2. A variant is kept for AVX-512 only. With smaller hash buffers, the fastest 6 VOLEs of 3 paired runs took 773, 710 and 707 µs against 796, 749 and 710 |
| No second inversion for points that libsecp256k1 returns in affine form | Zen 3: rounds 1 to 3 take 1,285 instead of 1,334 µs, and a five-holder signature 362 instead of 399. Kept |
| Fewer worker threads | 5% less CPU, and 7 ms more latency: [hot-key.md](hot-key.md). Not kept |
| AES for the trees and columns | Not built. By count it saves 18% of the nodes' CPU on Zen 3, but the security argument would need an ideal cipher |
| Fewer copies of a response | Not built. A signature allocates 1.2 MB, and the removable copies are under 1% |

A profile of five-holder signatures on 48 nodes had one outlier: 10% went to a gauge that counted 1,000 triple seeds in every turn of the event loop.
Earlier profiles had used 5 nodes, which have 6 seeds. What remains is flat, with 29% in the kernel.

Against ae862cc, 3 alternating runs of 8a05183 on Zen 3 took 4,926, 4,538 and 4,391 µs instead of 4,893, 5,164 and 4,791 with three holders. With five, they
took 2,926, 2,721 and 2,624 instead of 2,920, 3,111 and 3,063. A series against 04cd142 still gave 1.19 and 0.50, so both targets are missed. The same commit took 5,020 to
5,220 µs with three holders in that series, so the gain is no larger than the variation between machines.

## A surplus of seconds

A reserve of 250 ms put every refill on the path of the next requests, and a returning zone's repair competed with them. One missing sender half also cleared its
receiver's pool, whose refills evicted more halves.

| Change | Result in the simulator |
|---|---|
| The gadget seed travels with the next refill request | A sender's half shrinks from 7.3 KB to 128 bytes without a further message, so open attempts evict nothing |
| A sender reports the range of halves that it lacks | One replayed round 1 no longer empties the pool; after the eviction of 30 halves, at most 2 attempts are refused |
| A surplus at background priority, paid by credit | After 1,700 signatures by three holders, 800 to 1,000 more need no refill. Before, 98 did after 1,500 |
| No refill of the surplus while a peer recovers | 400 signatures caused no refill instead of 300 |
| The surplus also on saturated links | 3 of 150 items of a batch failed at 14 Mbit/s. It now needs fast refills |

A pool of 10 s for all 20 ordered pairs of 5 holders costs 200 VOLEs per request per second of load. At 2,400 ECDSA requests/s that is 480,000 VOLEs, so filling it within
a minute would add 3.3 VOLEs to each signature, over half of what three holders use. A healthy cluster therefore spends a tenth of a VOLE per signature, and
the share of requests that test the three-holder protocol fell from 1 in 100 to 1 in 1,000 to pay for it. **So a fault in the first minutes of a load meets little more than the reserve,**
and a renewed setup starts again with the reserve. Keeping the old setup's surplus until the new one is full was not built.

A surplus's jobs have a low priority, and they held the lock of their setup, which round 2 and urgent refills needed too. Now only check 1 is serialized.

## Fewer messages with five holders

A holder's point for the coordinator travels with its fragment. On 12 nodes, a signature took 20.2 TCP segments instead of 24.0.

| Attempt | Result |
|---|---|
| The timer that sends the point alone ends when the fragment is computed | An unexpectedly slow audit sync would make its holder look silent. It now ends when the fragment leaves the node |
| Every fragment repeats the point | A corrupt holder that withholds its points then looks responsive, and the fallback took 330 ms at a delay of 30 ms. The point is now repeated only if it was deferred. A corrupt holder can still send it so, which is a known issue; one that sends its point to the coordinator at once makes no request late |
