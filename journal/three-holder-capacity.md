# The capacity of three ECDSA holders

## Problem

With a zone cut off, the last three holders of the hottest key limit the cluster. Without AVX-512, a signature cost them over 5 ms of CPU time.

## Measurements

Five nodes, two of them killed, and 300 Zipf keys, on an idle 32-core AMD EPYC with VAES and without AVX-512. The commits ran alternately 3 times, with 2 or 3 clusters
side by side on disjoint cores. The second commit also has the SDK's new routing, which was not timed alone.

| | e5c7a913 | aa8673d2 | The same without a surplus | With an insecure stub instead of OT |
|---|---|---|---|---|
| Node CPU per signature at 600/s, ms | 6.05 to 6.57 | 4.79 to 4.98 | 4.09 to 4.43 | 3.15 to 3.30 |
| Median at 600/s, ms | 16 to 20 | 9 to 11 | 8 to 11 | 5 to 7 |
| Bytes per signature at 600/s | 122 to 125 KB | 173 KB | 122 to 125 KB | 5 KB |
| Two cores per node and a ramp to 3,400/s: rate at the first late request | 992; 1,118; 1,150; 1,214; 1,258; 1,389 | 2,235; 2,235; 2,682 | | 2,950; 3,173; none late |
| Node CPU per signature in that ramp, ms | 4.8 to 5.6 | 2.9 to 3.2 | | 2.0 to 2.1 |

[AES](vole-aes.md) and the [combined check](combined-input-check.md) were not timed apart on those nodes. On a busy Ice Lake with IFMA, the fastest rounds 2 and 3 took 356 µs with the
combined check and 455 µs with two checks, and the fastest 6 base-16 VOLEs took 0.68 times as long as 6 binary ones, where BLAKE3 had taken 1.45 times.

The [20 messages](vole-pool.md#fewer-messages-with-five-holders) alone, on 15 nodes at 1,500/s: 3,502 to 3,549 µs and 19.6 segments per five-holder signature, against 3,561 to 3,601 µs
and 23 segments. That is 2%, where a prototype without the timer had gained 4 to 7%. We blamed the cancelled timer, which still wakes the event loop, but dropping it there
gave 3,460 to 3,520 µs, and was not kept. The y-coordinates, the hash maps of seeds and the rarer planning of refills were not timed alone.

## Roofline

These are estimates from operation counts, per signature and for that processor.

| Part | Count | ms |
|---|---|---|
| AES | 12 sides of 14,900 blocks, at 4 rounds per cycle | 0.15 |
| Transcript hashes | 12 sides of 28 KB | 0.13 |
| TLS and socket copies | 112 KB, twice | 0.10 |
| Curve, in libsecp256k1 | 18 fixed-base, 6 secret and 6 short products, and 24 square roots | 0.75 |
| Small messages and their wake-ups | 12 | 0.25 |
| Sum | | 1.4 |

The nodes take twice that near saturation, on virtual cores that probably share physical ones. The stub shows that the VOLEs are now a third of it. The rest of the profile is the curve,
the kernel, the audit log, and about a tenth in allocation, copies and zeroing.

## Holder-set VOLEs: not built

While all five holders are up, three of them can compute the other pair's VOLEs from the triple seeds, for a fortieth of the CPU time and a hundredth of the bytes of OT with BLAKE3.
The stub bounds their gain: it raises the peak by about a third, where it had doubled it before AES. That bound applies only to the cached holder sets, and only until
their cache is empty. The construction has no published proof, and a failed check would identify nobody. It is worth another look where bandwidth, and not CPU time, is the limit.
