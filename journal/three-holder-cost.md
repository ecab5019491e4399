# Less work for three ECDSA holders

## Problem

With one of 3 zones cut off, 48 two-core machines should sign 8,000/s without a late request. We aimed to halve the bytes and the CPU time of a three-holder signature.
**That was missed:** the bytes fell by 29% and the CPU time by about 12%, and neither fell on a node that was saturated already.

A ramp on those machines at 6f5ce54e, with IFMA, showed:

- A signature sent 175 KB at 4,000/s and 165 KB at 8,000/s, of which it needs 117. The [surplus](vole-pool.md#a-surplus-of-seconds) grew throughout the outage.
- The hottest holder saturated at 9,000/s. Below that rate, every late request had a holder whose host withheld 40 to 60% of its cores.
- We suspected empty pools. In the cut at 4,000/s, no VOLE was requested as `awaited`, although 16 requests were late.
- The time outside the node barely follows the traffic: on one machine, 0.60 cores at 20 MB/s and 0.66 at 39 MB/s.

## Kept

| Change | Gain by itself |
|---|---|
| In an outage, a pool grows until it lasts for 5 s of its use, not 10 s of its demand. On a node that uses over 512 VOLEs/s, until 1 s | 173 to 123 KB, and most of the CPU time below |
| On such a node it grows by a tenth of its use, not by half | In the simulator, 6,300 to 6,900 VOLEs per 1,000 signatures while it grows. With half, the first 2 s of a cut at 8,000/s sent 816 MB/s instead of 630 |
| The gadget vector uses our parallel BLAKE3. Without AVX-512, the `blake3` crate computes its 56 blocks one at a time | With AVX2 and ADX, the fastest round 2 of 3 signers took 139 to 152 µs instead of 165 to 172. It expands 6 of a signature's 12 gadgets |
| Both `Γ` of round 2 share an inversion | 4 field inversions per signer become 3. It was timed only together with the incomplete additions below: 124 to 125 µs for that round |

No message changes. These runs have all but the second row, on an idle 32-core EPYC without IFMA: 5 nodes with 2 cores each, 2 of them killed, 300 Zipf keys, 19 s, and 3 alternating runs.

| | 6f5ce54e | With the changes |
|---|---|---|
| 700/s: CPU per signature, µs; bytes | 4,240; 3,745; 3,880; 173 KB | 3,329; 3,418; 3,418; 123 KB |
| 200/s | 5,184; 4,487; 4,477; 173 KB | 4,068; 4,126; 4,197; 149 KB |
| A ramp from 800 to 3,650/s | 2,676; 2,361; 2,481; 117 KB | 2,412; 2,440; 2,436; 117 KB |
| Its rate at the first late request | 2,818; 3,416; 3,229 | **2,819; 3,002; 2,968** |
| `zone-rebuild-burst`, with 24 s and 60,000 keys: late of 83,821 | 73; 22; 0 | 0; 0; **331** |

**The cost.** A congested pair had already stopped its surplus, so a saturated node gains nothing, and it now has a smaller surplus to consume. That probably explains the earlier
late request of the ramp. It may explain the 331 too; those runs vary too much to tell.

On the 48 machines at ba1d1eef, a signature sent 120 KB, and a constant 8,000/s still had about 3,800 late requests. Two machines held both of the two hottest ECDSA keys, and each took part
in about 1,200 signatures/s at 0.8 ms. Their event loop used 0.40 cores, their pools 0.53, the tunnels and kernel workers 0.66, and the host withheld 0.22.

## Tried and not kept

All on a busy Zen 5.

| Attempt | Result |
|---|---|
| No growth at all on a busy node | Replaced before any measurement: the reserve lasts for about 100 ms, and a refill on a starved machine can take longer |
| A comb of 6 teeth for secret multiples, with an AVX2 selection | Round 1 took 40 instead of 43 µs, with larger tables. In its first form it was 45% slower, because the compiler vectorized over the entries |
| Incomplete additions in XYZZ coordinates for that comb, and the AVX2 selection | We counted 30% fewer instructions per multiple, and measured 14% fewer samples: 1% of a node, for a new formula on secrets |
| No 64-byte alignment for the VOLE's heap buffers, two fewer of them, and early loads of cold rows and messages | 2,352, 2,417 and 2,461 µs against 2,313, 2,466 and 2,549, and the same share of `malloc`. The VOLEs cause 45% of its time, but probably by cache misses |
| Surplus refills in bursts of up to 24 VOLEs, for fewer wake-ups | 1 to 4% less CPU with 3 nodes, and nothing with 32: 3,072, 3,243 and 3,090 µs against 3,136, 3,214 and 2,856 |
| A saturated event loop keeps its jobs, to save the changes of thread | At 1,500/s on 4 shared cores, 5 of 6 runs refused requests, against 0 of 6 beside them. Four of them also had a larger inline budget |
| A paced node starts its audit ring's writes 5 ms apart | No gain on a local disk in 2 paired runs. On the separate machines the disk's threads take about 5% of the hottest holders, at 320 to 450 writes/s, so it could save 3% there. It would also bring the audit delay near the 5 ms above which five holders send 4 more messages |

## Calculated, not built

| Option | Gain | Why not |
|---|---|---|
| 104 digits instead of 112 | 7% of the bytes | 81 bits of statistical security instead of 97 |
| No check column (HMRT22) | 19% of the bytes | A weaker functionality, for which the signing proof of DKLs23 does not hold |
| Base 32 or 64 | 9 or 15% of the bytes | 1.2 or 1.7 times the VOLE's CPU time |
| Silent OT | At most the request, 13% of the bytes | The corrections remain |
| y-coordinates in round 2 | 2% of a node without IFMA | It needs a second form of the message, and gains nothing with IFMA |
| One random combination of both peers' checks; of all concurrent sessions | 2%; 5% of a node without IFMA | A new constant-time multi-product, and a second pass to identify a cheat |
| Field arithmetic in 4 AVX2 lanes | About a quarter of checks 4 and 5 | By instruction count, a product costs as much as with ADX |
| Fewer copies of large frames | 1% | All copies between a job and TLS are 1.3% of a node's samples, and rustls makes part of them |
| The least loaded of the 3 holders coordinates the whole hot key | An estimated 4 to 7% of the two saturated nodes | The SDK sees response times, which all three holders share |

Keys with 4 live holders already avoid the hot ones: those coordinated 2 or 3 FROST signatures per second, and the next busiest nodes 35 to 175.

## What stands in the way

With IFMA, the refills are 18% of the nodes' samples in a cut zone, the curve 10%, wake-ups 11%, and allocation, copies and zeroing 12%. No function outside the curve and the kernel has over 4%.
So even free VOLEs would not halve the CPU time. Halving the bytes needs a multiplication that is not based on OT, or [the holder-set VOLEs](three-holder-capacity.md#holder-set-voles-not-built), and we have a published proof for neither.
