# The speed of threshold ECDSA

## Problem

ECDSA is 60% of the traffic and most of the CPU. The target for the whole cluster is 3.7 ms per signature, a seventh of
the 26 ms that `dkls23-core` spends on cryptography alone. We allotted 1.5 ms of that to cryptography. The first correct
version, on plain `blake3` and `k256` calls, took 12.6 ms. It now takes 0.9 to 1.6 ms, with the same checks and parameters.

## Method

`cargo bench -p keymend-crypto --bench ecdsa` times 1,000 signatures on one thread, summed over the three signers. The
machine is a 32-core AMD EPYC (Zen 5) virtual machine that was shared with builds and cluster runs. The median of one
binary moved between 1.1 and 1.7 ms from run to run, which hid every gain below 20%. So there are two measures:

- **Alternating:** 3 to 5 rounds over all versions. The table gives the fastest signature and the range of the medians.
- **Paired:** a version and its parent run at the same time on the same core, so both see the same interference. The
  difference of the medians repeats within about 15 µs. Three runs each.

## Roofline

Three signers run 6 VOLEs. The counts of 512-bit instructions are estimates from the source and the disassembly.

| Work per signature | Count | Vector instructions |
|---|---|---|
| Pads and columns | 23,040 BLAKE3 compressions | 1.0 million |
| Transcript hashes | 934 KB | 0.9 million |
| Products mod q | 24,576 | 1.0 million |
| Sums mod q | 18,432 rows | 0.3 million |
| Curve: 30 fixed-base and 12 variable-base products, encodings, one verification | | 1.5 million |

That is 4.7 million instructions. At an assumed 3.5 GHz, they take 0.34 ms at the core's peak of 4 per cycle, and 0.67 ms
at 2 per cycle, which is the rate of its multipliers. The fastest signature takes 0.91 ms. Our estimate before this work
was a floor of 2.4 ms, because it assumed scalar arithmetic.

## Each change by itself

| Commit subject | Fastest (µs) | Medians (µs) | Paired gain (µs) |
|---|---|---|---|
| Add DKLs23 threshold ECDSA | 8,718 | 12,306 to 12,834 | |
| Expand OT pads and seeds with 16-lane BLAKE3 | 6,783 | 8,698 to 10,597 | |
| Transpose the extension matrix by block exchanges | 6,193 | 7,359 to 10,726 | |
| Use carry-less multiplication in the extension check | 6,748 | 9,072 to 9,344 | |
| Vectorize the scalar arithmetic of the VOLE and defer its reductions | 3,005 | 3,845 to 4,772 | |
| Keep the VOLE's pads on the stack and zeroize them with memset | 2,078 | 2,447 to 3,750 | |
| The IFMA curve back end ([curve-arithmetic.md](curve-arithmetic.md)) | 1,092 | 1,186 to 1,679 | 2,030 to 2,170 |
| Hash short ECDSA inputs in one call | 1,102 | 1,534 to 1,634 | 31 to 41 |
| Remove gathers from the transposition and byte loops from the row shift | 977 | 1,090 to 1,640 | 21 to 36 |
| Interleave the two BLAKE3 compressions of a pad | 978 | 1,206 to 1,506 | 26 to 42 |
| Multiply the four points of ECDSA checks 4 and 5 in one vector pass | 965 | 1,184 to 1,576 | 13 to 49; one of 6 runs lost 78 |
| Keep the extension's columns on the stack and shift rows while expanding them | | | 0 to 12 |

Pairing fails when a step is as long as a time slice, so the first rows lack it. There, the transposition and the
carry-less multiplication are lost in the noise of the total. The latter shows in round 1, whose medians were 753 to
1,133 µs before and 482 to 518 µs after. The former's gain was not resolved.

What made the difference:

- **Word-major arrays.** With word `w` of all 512 rows adjacent, in memory and on the wire, each operation is a plain
  loop over rows that the compiler vectorizes. There is one safe source for AVX-512, AVX2 and the baseline, and the
  receiver reads the 48 KB of corrections in place.
- **Precomputed multiples.** The check multiplies every row by the same two challenges. With `θ·2^(32w) mod q` prepared
  for each word, the sum of products has 292 bits instead of 513, and one short reduction follows.
- **One reduction per inner product**, with the gadget vector stored in 22-bit limbs.

Without the IFMA back end (feature `library-arithmetic`), the medians are 3.4 to 3.6 ms. With our loops also limited to
AVX2 they are 3.7 to 4.3 ms, and with SSE2 4.8 to 6.3 ms; `blake3` still used AVX-512 in those runs. `k256` is then the
largest cost, and libsecp256k1 would be the next thing to try.

## Wrong guesses

- **The VOLE needs IFMA intrinsics and a scalar twin.** After the precomputation, a row takes 160 32-bit products, and
  IFMA would take 100 on the same two pipes. We did not write it.
- **`zeroize` is free.** It writes byte arrays one byte at a time, and a `blake3::Hasher` has 1.9 KB to clear.
- **The compiler vectorizes the inner loop.** In the transposition it chose the outer one, with gathers and scatters.
- **One point per lane would save 75 µs in checks 4 and 5.** It saved about 35.
- **Profiles give absolute times.** Sampling at 20 kHz doubled the run time in this virtual machine.

## Pairwise setup

| Design | CPU per pair, both nodes |
|---|---|
| Base OTs on `k256` in both directions (an earlier prototype) | 130 to 210 ms |
| ristretto255 in one direction; one extension seeds the other | 26 to 39 ms |
| The same on edwards25519 with the IFMA back end ("Run the base OTs on the crate's Ed25519 back ends") | 12 to 17 ms |

We expected 17 ms from the second row; the base OTs dominate, so two directions would have cost twice its figure. The
third row also lets the simulator use its stand-in group. Reusing one sender scalar for all 128 OTs would save more, but
naive batching of base OTs is a known class of bug, so each OT keeps its own.

## A pool of random VOLEs: not adopted at first

[vole-pool.md](vole-pool.md) reverses this decision.

VOLEs can be computed in advance on random inputs and corrected in round 2. "Measure ECDSA from a pool of random VOLEs"
has the experiment. It runs the arithmetic of all nine checks in one thread, without the pool's bookkeeping. Medians of
three runs, alternating with the benchmark:

| | Request path (µs) | Refill (µs) | Fastest total (µs) | Bytes on the request path |
|---|---|---|---|---|
| No pool | 1,140, 1,176, 1,245 | 0 | 976 | 360 KB |
| Pool | 400, 337, 451 | 744, 623, 837 | 871 | about 3 KB |

A pool takes two thirds of the cryptography off the request path. It removes no operation; the experiment's total is
lower partly because it omits the signer states and keeps one setup in the cache. The path is split over three signers, so
a request would gain about 0.25 ms of CPU time and the transfer of 119 KB per signer, against a deadline of 300 ms. In
return the pool needs single-use secret entries per ordered pair, a refill protocol and more messages. Reconsider it for
links on which 119 KB take tens of milliseconds, or for bursts above the sustained capacity.

## In the cluster

`scenarios/cost-ecdsa.toml`, shortened to 10 s and 3,000 keys, used 3,477 and 3,397 µs of node CPU per signature (48
nodes, 3,000 signatures/s), while other jobs kept the machine's load average above 100. The profile is flat:

| Part | Share |
|---|---|
| Cryptography | about half |
| Wake-ups and context switches | 15% |
| Other kernel time, mostly TCP | 10 to 15% |
| Allocation | 7% |
| Copies (five in user space per large frame, each below 0.6%) and zeroing | 6% |
| AES-GCM | 3% |

**mimalloc: not adopted** ("Try mimalloc as the global allocator"). Two 12-node clusters ran at the same time, one with
each allocator. Node CPU per signature in µs, and the median node's anonymous memory:

| | glibc | mimalloc |
|---|---|---|
| ECDSA, 750/s | 3,765, 3,118, 3,342 | 3,672, 3,208, 3,392 |
| Ed25519, 7,500/s | 572, 569, 602 | 536, 552, 590 |
| Memory under ECDSA (MB) | 7.9, 11.9, 7.5 | 15.0, 15.8, 12.8 |

We expected 10%, from the share of `malloc` and page faults in a profile. The page faults went away but the time did not;
it is probably cache misses on cold memory, which any allocator pays. Ed25519 gained 2 to 6% of CPU, but its median latency was
higher in all three runs. That does not pay for 3 to 7 MB more on each of 1,000 nodes.

## Calculated, not built

| Option | Estimated gain | Why not |
|---|---|---|
| SoftSpokenOT with `k = 2` | 31 KB of 360; 2% of node CPU | Needs a punctured PRF and its consistency check in the setup, written without the paper |
| SoftSpokenOT with `k = 4` | 46 KB; 1% | Also 2.6 times the seed expansion |
| Checks 4 and 5 as one random linear combination | 50 µs | An unpublished change to the protocol; the four products already share one pass |
| Fixed-base products with one point per lane | 45 µs | A second table format, for 1% |
| AES instead of BLAKE3 for the pads | 100 µs | A different security model for the pads |
| Uncompressed points | 25 µs | The vector back end decodes 8 points at once, and the stand-in group needs the common encoding |
