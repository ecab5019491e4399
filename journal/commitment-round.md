# The commitment round of a creation

## Problem

Release 0.1.0 sent each dealing of a creation as soon as it was computed. The docs called the resulting bias harmless,
because a proof of possession keeps the last dealer from choosing the key. That holds for Schnorr, whose challenge hashes the
public key, and not for ECDSA. With `X` the sum of the honest constant terms and `h` any digest, the last dealer computes

    R = α·G + β·X      r = R.x      s = r/β      a = (s·α − h)/r

and deals `a` with a valid proof. `(r, s)` then signs `h` under `X + a·G`. A model review emptied an Ethereum account this
way on a local chain, with no alarm. The same position lets a dealer make a BIP-340 root key commit to its own script tree.

## Options

| Option | Result |
|---|---|
| Tweak the sum by a hash of all dealings | No further round, but no published argument covers it with DKLs23, whose key generation fixes the adversary's polynomial first. Not built |
| A commitment round for ECDSA only | Leaves the Taproot variant, and needs two code paths |
| A commitment round for all schemes | Chosen: one more one-way delay and 20 short messages per creation |

## Details that matter

- The unrevealed dealing lives beside the hashes, and is dropped with them. A repeated plan yields a new dealing.
- The hashes need no broadcast. Each honest holder fixes the corrupt dealings before it reveals its own, so the key that it
  prepares is uniform. A dealer that sends different hashes causes different records, which get no certificate.
- A dealing that differs from its hash raises no alarm. An honest dealer that restarts and receives a duplicate of the plan
  sends a second hash too, so the mismatch proves nothing. The client's error names the dealer.
- A corrupt holder can still abort after it has seen the key, and repeat the plan until the request expires. A million
  attempts select 20 bits; the forgery needs 256.
