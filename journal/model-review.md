# Model review of the cryptography, the store and the peer protocol

The problem: the cryptography and the peer protocol had been read only by the models that wrote them. Another model read
`keymend-crypto` (ECDSA, FROST, dealing, repair, derivation and the AVX-512 back end), the share store, the uses of
rustls, hyper and h2, and in `keymend-protocol` the modules `link`, `deal`, `settle`, `repair`, `reconcile`, `route`,
`authorize`, the merge of changes and the signer's side of `sign`. This is a model review, not an audit.

A [second review](#second-review) read the rest, and the texts of the standards.
[ecdsa.md](../docs/internals/ecdsa.md#sources) lists the ECDSA sources.

No way was found to learn a share, to get a signature without a client's request, or to panic a node.

## Fixed

The tests of rows 3 to 14 are in `crates/keymend-sim/tests/rules/corrupt_peers.rs`. Those of rows 1, 3 to 12 and 15 were also
run without their fixes, and failed.

| # | Fault | Fix |
|---|---|---|
| 1 | Only the coordinator compared the ECDSA nonce point. A corrupt signer that coordinates obtained two honest fragments for different `R`. No key recovery from that is known here, but it is the split view that Segev reportedly describes | `ν` is now the commitment to `R_i`, so the comparison of session identifiers is an echo broadcast. No extra bytes or rounds |
| 2 | A process that ended between a rename and the directory's fsync left an entry that no later process synced. POSIX then allows a power loss to remove a `shares` file with acknowledged records | Each start syncs the entries |
| 3 | **A share could be erased.** Repair skipped the certificate check when 3 helpers sent the same certificate. In a layout that the key skipped, 3 corrupt holders are within the threat model, and could invent a higher settled version under the real public key. Found by reading; the test shows an invalid certificate being stored | The shortcut applies only in the creation layout |
| 4 | **A wrong answer.** One request ID on two keys reported the second refresh as done without refreshing | Origins are remembered per key |
| 5 | One holder blocked repair with an inventory that never ends | The wait for listings has a limit of 3 s |
| 6 | A peer raised its round trip to the node's uptime, and repair and forwarding add that to their timeouts | Samples have a limit of 2.5 s |
| 7 | Two peers confirmed each other's invented keys, which then counted against no limit. A listing had any number of versions | Three listings or a certificate confirm a key; 64 versions at most |
| 8 | Any node queued background jobs without a limit, with settle steps, plans or views | 2,048 per peer |
| 9 | Held messages were limited in count only: 128 unapproved links could hold 16 frames of 4 MiB each | 64 KiB per unapproved link, 8 MiB per approved one |
| 10 | Other queues also counted messages of up to 16 MiB each | A length limit per kind of frame |
| 11 | A forwarded request queued before its path and proof were checked | Checked on arrival |
| 12 | Any node could make another store a forwarding record for every key of the cluster | A suggestion needs an entry, or a layout that places the key there |
| 13 | A change's digest omits its approvals. Anyone could relay a new change with megabytes of false ones, which nodes stored and logged as approvers. A state above 4 MiB cannot reach a blank node | 64 approvals at most; only valid ones are logged |
| 14 | Each refused item of an unauthenticated batch was an audit event, so a few hundred batches rotated the whole log away, and a full audit queue stops signing | 100 refusals and 100 alarms about peers per second |
| 15 | The server and the SDK disabled the limit on HTTP/2 stream errors, which hyper documents as unsafe (RUSTSEC-2024-0003) | 4,096 per connection |

## Wrong guesses

- The vector back end seemed the likeliest place for a fault. Its formulas are complete, and the limb bounds hold: at
  most 4 products before a reduction on edwards25519, where 8 fit, and 64 on secp256k1, where 93 fit. New differential
  tests on small-order, mixed-order and endomorphism-related points, extreme split scalars and all tag bytes found
  nothing. The deferred reductions of the ECDSA kernel also hold.
- 512 OTs seemed to rest on one second-hand figure. A plain union bound over the guessed sets gives only about 44 bits.
  Charging each guessed bit inside the Fourier product gives 90 ([ecdsa.md](../docs/internals/ecdsa.md)), so the count stays.
- Concurrent requests seemed able to test several bits of `Δ`. One lock covers check 1 and the destruction.
- Failed fsyncs seemed able to lose erasures. The store writes all pending zeros again, and evicts the page cache on load.

## Second review

Another model read `list`, `sweep`, placement, the signing coordinator's selection, queue and admission, the HTTP routes,
the Rust SDK, the gateway, the share store, `repair`, `reconcile` and the newest commits. It compared the code with these
texts:

| Text | Result |
|---|---|
| BIP 445, draft 0.14.1 in bitcoin/bips | **Mismatch.** The code followed 0.6.0. Later drafts hash the signer count and the sign of the shares into the nonce coefficient. No attack is known here, since the count is always 3 and the record digest fixes the key. Now follows 0.14.1, and passed its vectors for up to 5 participants. The signer omits the optional check of its own share |
| The requirements of RFC 9591, in the editors' copy of the draft | The differences are those in [cryptography.md](../docs/internals/cryptography.md#frost). That the RFC prescribes cofactored verification was not stated |
| BIP 32 (public derivation, serialization), BIP 340 (verification), BIP 341 (output key) | No mismatch |
| The KMS service model of botocore 1.45.14 | **Mismatch.** `CustomerMasterKeySpec` has no value for Ed25519, and is now omitted. SigV4 is computed by AWS's own crate; its specification was not read |
| The API documentation of rustls, hyper and `secp256k1` for the options in use, and fsync(2) | No mismatch. The documentation of h2 was not read |

| Fault | Fix |
|---|---|
| **An acknowledged change was lost.** The stored base of the cluster state identified changes by their body. A change that a rotation dropped and the new operators approved again, such as a revocation, was never written, and a restart dropped it | A rotation rewrites the base |
| **A wrong answer.** For up to 2 s after its recovery, a rebuilt node reported the count of its pass over an empty disk, 0, as evidence that a layout could be retired | A count of 0 is reported only from a pass that began after the recovery |
| Corrupt peers could take all repair capacity, or keep a recovery incomplete | [repair-quotas.md](repair-quotas.md) |

Three suspicions were wrong. The `unsafe` call of `secp256k1_ec_pubkey_create` gets a live thread-local context, and uses its
output only after success. The points that ECDSA checks 6 and 9 encode in variable time are computed from decoded, transmitted
values alone, so even their projective coordinates are public. And each of the two files of the cluster state is replaced
atomically, and any pair of them that a crash can leave merges to an acknowledged or newer state.

## Left

| Finding | Why |
|---|---|
| No rationing of CPU per sender: changes with invalid approvals are verified on the event loop, and a cell peer can keep a node generating nonces | It slows the node and needs a rate limit per link. The threat model states it |
| Any approved node can read any key's record, with its chain code, by a query | A loss of privacy, not of secrecy |
| A node that holds a prepare certificate can cause a superseding dealing, and repeat that | T4 allows it, and each dealing needs all 5 holders |
| The operations of `Lanes` are safe functions that need AVX-512 | The type is private, and the back end is selected only after detection |
| A few unauthenticated, slow request bodies can hold the 48 MiB of request memory for 60 s | It needs a quota per address. The threat model states it |
