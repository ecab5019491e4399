# Curve arithmetic with ADX

## Problem

Most machines that ran the benchmarks have no AVX-512 IFMA, and used the [libraries](portable-arithmetic.md). In call graphs of 48 nodes at 4,000/s, curve arithmetic was then 36% of the CPU time.
A client check took 62 µs at a signer: its comb read 64 entries of 160 bytes with one cache miss after the other, added them with 9 multiplications each, and inverted by exponentiation.
`curve25519-dalek` exports neither affine addends nor its field, so none of that could be changed from outside.

## Options

| Option | Verdict |
|---|---|
| Emulate the IFMA lanes with AVX2 and FMA | Not built. By operation count a product takes half the time of a scalar one, but the vector code computes each doubling twice |
| Only prefetch the library's comb | Not built. Estimated at 2% of a node's CPU time |
| A back end for public values only | Not built. Its points could not come from dalek's secret multiplications without an inversion and a square root |
| **A whole back end with four 64-bit limbs** | Chosen |

Five assembly routines serve both primes, because each divides `2^256 - c` for a small `c`. They take and return any 256-bit integer, so no formula tracks a bound, and assembly cannot be compiled into a branch.
The tables hold affine points, and a multiplication prefetches all its entries first. libsecp256k1 keeps the variable points of secp256k1. The base OT keeps the library back end, because it decodes points that
depend on a secret bit. The comb, the division steps, the addition chains and the comparisons with the libraries are shared with the other back ends.

A model tester read the assembly, the formulas and the callers of the variable-time functions. It found that the protocol steps are traced only on the vector back end, which remains so.

## Result

48 nodes signed the custody mix at 4,000/s on 3,000 uniform keys for 6 s, on an idle 32-core EPYC without IFMA. One binary alternated between the settings.

| `arithmetic` | CPU per signature, µs | Median, ms |
|---|---|---|
| `library` | 2,433; 2,468; 2,443 | 2.92; 2.89; 2.90 |
| `adx` | 2,333; 2,342; 2,262 | 2.75; 2.76; 2.73 |

**We expected 12%, and got 5%.** These are the shares of a node's samples in two profiles on a Xeon, which differ slightly in their mix:

| Step | Libraries | ADX |
|---|---|---|
| Client checks | 9.9% | 5.1% |
| FROST packages | 9.7% | 7.3% |
| FROST nonces | 3.8% | 2.6% |
| ECDSA nonce points | 3.5% | 3.4% |
| ECDSA fragments | 2.7% | 1.5% |

Wrong guesses:

- *Scalar code beats dalek's AVX2 in a long chain of doublings.* The sum of 3 products takes the same time. Only the decoding and encoding around it gained.
- *Our comb beats libsecp256k1's.* Its complete addition has 11 multiplications and 3 small ones, and the constant-time inversion is an exponentiation. It stays, because the library's result would need a conversion.
