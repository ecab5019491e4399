# Co-signers, freezes and operator keys

## Problem

In a trial, a stolen client key signed with 5,000 keys in 5 s. One operator could not stop it, since a revocation needs the quorum.
Two unencrypted files controlled every key.

## Where limits are enforced

| Option | Result |
|---|---|
| Rate or amount limits on the nodes | Not exact: two sets of 3 signers can meet only in corrupt holders. Nodes also see only an ECDSA digest |
| Permitted paths and tweaks in the policy | Not built. A co-signature covers both, so the co-signer can check them |
| M of N co-signatures, which each signer verifies (chosen) | Stateless, so exact. The co-signer keeps the only ledger |

A signer verifies **every** listed co-signature, not only those that the policy needs. A policy check is then a comparison of keys, which
the signer repeats before it releases its part. Otherwise a corrupt coordinator could hold a session open across a freeze or a new policy.

## Cost

Millions of instructions per Ed25519 signature on all 5 simulated nodes, over 512 signatures (callgrind, dev build, no IFMA):

| Co-signers | Single requests | Increase | Of that, verification | Batches of 16 | Increase | Of that, verification |
|---|---|---|---|---|---|---|
| 0 | 6.61 | | | 6.52 | | |
| 1 | 7.61 | 1.00 | 0.93 | 6.64 | 0.12 | 0.10 |
| 2 | 8.53 | 1.92 | 1.87 | 6.81 | 0.29 | 0.19 |

The first version computed an item's Merkle root once for the client and again for the co-signers. That made the batch's 0.12 a 0.24.
Without a policy or freeze, the lookups of clients, freezes and policies take 3,800 instructions per signature (0.06%), and a request
between nodes has one more byte.

## Merging policies

A sequence number, as for clients, lets two changes from an outdated file outrank a stricter policy. Tied policies also have no single
intersection. No released client reads policies, so a record can name the changes that it replaces, and all others apply together.
An adopted policy keeps its first change's digest. Otherwise adopting a policy and its successor would leave both in force.

## Freezes

The existing `Lift` record ends a freeze. It quotes the body, so an offline approver sees what resumes.

A freeze is the only change that one key authorizes, so each free part of it was a way to do more than freeze:

| Part | Danger | Rule |
|---|---|---|
| `min_versions` | A high version stops every node or client for good | Fixed |
| JSON syntax | serde reads a struct from an array, on which the released Python SDK refuses the whole cluster file. A model review found this | Only the canonical encoding |
| Size and count | The state grows until a rotation no longer fits in a request | 2,048 bytes; 256 in force per operator |

The count cannot be a rule of validity, which must not depend on the order of arrival. So it applies only to submissions.

Other commands first wait up to 3 s for every node's status. `freeze` signs under the cluster file's state and sends at once, and signs
again only if that file turns out to be too old.

## Operator keys

| Option | Result |
|---|---|
| age | Authenticated, but only age reads it |
| PKCS #8 with scrypt (chosen) | OpenSSL reads it, so a key can move into a device. OpenSSL limits the memory to 32 MiB, so `p` is 16 |
| PKCS #11 in the process | One interface of many, and a vendor's library in the CLI |
| A signing command (chosen) | Works with any device that has a program. Its input is a file, because `openssl pkeyutl` cannot read a pipe |
