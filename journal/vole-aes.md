# AES in the base-16 VOLE

## Problem

Without AVX-512, the BLAKE3 compressions of the trees and columns were 36% of a three-holder signature's cryptography: 6,176 per side of a VOLE, 12 sides per signature.

## Construction

`E_k` is AES-128. `σ(L ‖ R) = (L ⊕ R) ‖ L` on 64-bit halves. Both `σ` and `x ↦ σ(x) ⊕ x` are linear permutations.
A BLAKE3 hash of `K`, or of the request's nonce for the columns, yields 32 bytes `k ‖ w`. For tree `i` (a digit, or a block of `Δ`), level `l`, node `p` and output block `n`:

```
z = σ(X) ⊕ w ⊕ (n + 2^8·p + 2^16·l)        H(X) = E_(k ⊕ i)(z) ⊕ z
```

An inner node takes one block, a leaf 6 and a column 5. Nothing else changes: the messages' layout, `K`, both checks, the seed trees of the setup, and the whole binary VOLE.

To our recollection this is the hash of Guo, Katz, Wang, Weng and Yu (Crypto 2020), with the tweak as the key and a random first tweak, and the hash for which Half-Tree was designed.
We did not have the papers, so the argument below stands alone. It replaces "BLAKE3 is a random oracle" by "AES-128 is an ideal cipher" for these three uses.

## Argument

**Corrupt sender.** Steps A to C of `docs/internals/ecdsa-vole.md` hold for arbitrary tables `T_i(d)`, so they do not depend on the trees' hash. The columns must hide `β`.
Block `b` has one seed that the sender lacks, uniform and used only through `H`. Its 5 inputs `z` under the key `k ⊕ b` are distinct and uniform, so `E(z) ⊕ z` is uniform, up to
the switching term of 5 blocks, until a query to `E` or its inverse under that key hits one of them. The honest receiver's nonce makes `k` and `w` fresh. A query tests 5 candidates of one seed.

**Corrupt receiver.** Step D does not depend on the hash: check 1 is analysed for arbitrary expanded columns. Step E changes as follows.

1. `K` contains the sender's fresh salt, so `k` and `w` are uniform, and independent of the rows that the receiver has fixed. Two VOLEs share a key with probability `2^-121`. They then still
   differ in `w`, so a replayed request repeats an input `z` with probability below `2^-240` per pair.
2. Per digit, the receiver lacks one node at each of the 4 levels, and each is a value that it knows XOR `Δ`. So there are 3 + 6 secret inputs `z = σ(Δ) ⊕ known` under that digit's key.
   The leaf's 6 differ in `n`. Each deeper node contains the previous level's hash, so two levels collide with probability about `2^-123` per digit, whatever the receiver chose.
3. A simulator samples `C_l` and the missing pad at random. Given `Δ`, that defines `E(z) = known ⊕ σ(Δ) ⊕ b·Δ`, where the bit `b` says whether `C_l` also contains `Δ`, and is 0 for the leaf.
   Both `σ(Δ)` and `σ(Δ) ⊕ Δ` are uniform. So the simulation is perfect unless a query, in either direction and under that digit's key, hits one of those 9 pairs.
4. Each query therefore tests at most 9 candidates of `Δ`, however many digits and VOLEs exist, and `p` queries succeed with probability `9·p / 2^128`. With BLAKE3 it was `p / 2^128`.
   The bound of `2^124.8` is near that of the base OTs on edwards25519, `2^125.8` group operations.

Without `σ`, the case `b = 1` would give the receiver `E(z)` itself, and one decryption would reveal `Δ`. Without the final XOR, the case `b = 0` would.

## Options

| Option | Result |
|---|---|
| One key per VOLE, with `π(π(X) ⊕ tweak) ⊕ π(X)` | Not built. One query tests about 1,000 targets, which defeats the rule that each hash covers its position |
| One key per 16 digits | Not built: 144 targets |
| One key per digit, through the `aes` crate | Slower than BLAKE3 with AVX-512: 6 VOLEs took at least 1,643 µs on a busy Ice Lake. Its VAES back ends need 30 or 64 blocks under one key, and broadcast the round keys in each call. It remains the fallback for other processors |
| One key per digit, with one tree per lane of a vector and a vectorized key schedule | Built: 533 µs on that machine |

A model review accepted the argument.
