# Deposit addresses on Solana while a zone is down

A key needs all 5 holders to be created, so no Ed25519 deposit address could be issued while a zone was down. secp256k1 keys had derivation.

| Option | Verdict |
|---|---|
| A pool of keys, claimed by name with 3 holders | A second naming protocol, and the pool runs out. 10 million keys stay 10 million shares |
| SLIP-10, which Solana's wallets use | Hardened only: it hashes the private key, which never exists |
| A tweak of our own, reduced from 64 bytes | No independent implementation could check it or recover funds from a backup |
| BIP32-Ed25519, public derivation | **Chosen.** The crate `ed25519-bip32` implements it, and every key already has a chain code, so no format changes |

The FROST code needed no change: it already applied a public tweak for BIP-340, in any group.

## Argument

Let `Y` be the group key and `A = Y + t·G` a child. `t` is a public function of `Y`, the chain code and the path.

1. **Signers agree on the child.** Each derives it from the path in the client's signed request (T4), and from the descriptor that the key ID commits to.
2. **A coordinator cannot choose the child after it has seen the nonces.** `A` is in the input of every binding factor, like the message. Another path therefore changes the group commitment, which is what stops the ROS attack for messages.
   A nonce is consumed by its one use (S1).
3. **A signature does not transfer to a relative.** `(R, z)` under `A` would become `(R, z + e·(t' - t))` under `A'` only if both had the same challenge `e`, and RFC 8032 hashes the key into it.
4. **A forgery under any child gives the discrete logarithm of `Y`,** by subtracting the public `t` from the extracted one. The reduction answers a signing query for `A` with the root's shares, as in FROST's own proof, since a signer's response
   `d + ρ·e_i + e·λ·s` depends on `A` only through two hashes. No step needs `t` to be uniform or secret, so its 224 bits are enough. BIP 445 makes the same change on secp256k1.
5. **Children are in the prime-order subgroup,** because `Y` is a sum of commitments whose cofactor was cleared, in a dealing and in an import. A child that is the identity is refused.

The paper's conditions on the bits of the root scalar keep an unreduced private scalar compatible with ladder implementations. Shares and tweaks here are reduced modulo the group order, and only the public derivation is used, so they do not apply.
To spend from a reconstructed backup without keymend, a tool must sign with the raw scalar `y + t`; the root key already has that need.

A model review accepted the argument, and corrected the reason of step 5.

## Limits

An import still refuses an Ed25519 chain code. Most are from SLIP-10, and would give children that the source does not have.
