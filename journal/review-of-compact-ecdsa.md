# Model review of five-holder ECDSA, the VOLE pool and the base-16 VOLE

The problem: `ecdsa_mode = "compact"` was to become the default. Its two constructions have no full published proof, and only the
models that wrote them had read them. Another model compared the code with the sources. This is a model review, not an audit.

**Result:** both are fit to be the default. There was one blocking finding, in the pool's state machine, and it is fixed. No way was
found to learn a key within the threat model, to sign without a client's request, or to panic a node.

## What was compared

The sources were DKLs23 (section 9, functionality 3.5, protocols 3.6 and 5.2, and section 5.1), the design rules S1, S3, S8, S9, S10
and T4, and the specifications [ecdsa-five-holders.md](../docs/internals/ecdsa-five-holders.md), [ecdsa-vole.md](../docs/internals/ecdsa-vole.md) and
[transcripts.md](../docs/internals/transcripts.md). The adversary was a rushing pair of holders that includes the coordinator, with corrupt
non-holders and control of the network, during restarts, refreshes, clock steps and late job results.

| Part | Commit | Code |
|---|---|---|
| Five holders | dc1238b | `ecdsa/five_holder` and `signature.rs` in the crypto crate; `sign/scheme/five_holder` and `sign/signer.rs` in the protocol crate |
| Three holders | A draft of 20d5f76, and then its differences from that commit | The setup, seed trees, extensions, VOLEs, rounds and changed kernels; `setup.rs`, `refill.rs`, `vole_pool.rs`, `background.rs`, `peer.rs` and `ecdsa*.rs` in `sign/scheme` |
| Later changes | Up to 9be6c3b | The same files, and the dispatch of events in `node.rs` |

At 20d5f76, these passed: 68 ECDSA and transcript tests of the crypto crate, the 33 simulator tests of `five_holder` and `vole_pool`,
and `tests/transcripts/generate.py --check`. There is no relayed variant of the five-holder protocol. One would need its own review.

## Findings

| # | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | **Blocking.** A round 1 message that precedes its proposal holds the sender's half of a VOLE outside the pool, and `erase_secrets` missed it. Two corrupt signers could keep such messages queued. After a *detected* restore of a memory snapshot, the victim would send a second `δ` for those halves, which reveals the key. Both VOLEs were affected | `erases_the_halves_of_early_messages_after_a_suspension` failed on the draft | Fixed in 20d5f76 |
| 2 | The test of the anti-replay window waited only 10 s, and never changed the coordinator's boot ID | Reading | Tests and mutations added in db2391d |
| 3 | The docs implied that stolen memory is harmless after 11 minutes. But it also has TLS keys, which open recorded deliveries of seeds for up to an hour | Reading | Corrected to 71 minutes in db2391d |
| 4 | The leak scan of real nodes knew neither triple seeds nor VOLEs | Reading | Seeds added in db2391d. VOLEs added later: no frame contains their secrets, so both leak checks take them from the jobs' results |
| 5 | With a pool, an *undetected* restore of a memory snapshot reveals ECDSA keys despite fresh entropy, in both modes. Before, that needed an open session | Reading | Outside the threat model; documented |
| 6 | A signer removes its VOLEs before it verifies the client's signature, so each forged proposal costs an honest pair one VOLE | Simulated below | Documented, not bounded. A replayed valid request would cost the same |
| 7 | The receiver states a refill's urgency, so any cell peer can keep 8 unpaced jobs running | Reading | Documented, without a rate limit |
| 8 | Any cell peer can open new seed subscriptions, and each makes the owners update the whole cell | Reading | Bounded background work |
| 9 | The base OT seeds serve both the setup's extension and the seed trees. That is sound with a random oracle, but it was not listed | Reading | Documented |
| 10 | Seeds, setups and VOLEs expire in `handle_tick`, which runs only while the node serves. A node in `upgrade_required` keeps them past their lifetimes. It signs nothing then, and keeps its anti-replay windows too | Reading | Confirmed and fixed later: they now expire in every state |

For finding 6, one holder sent forged proposals for 2 s, while three honest holders signed 50 requests/s. The round trip was 60 ms and
the bandwidth unlimited. Each row is one simulated run, and no request failed or was late.

| Forged proposals per second | VOLEs of the honest pair | Worst latency, ms |
|---|---|---|
| 0 | 112 | 120 |
| 1,000 | 2,256 | 140 |
| 5,000 | 8,552 | 200 |

## Departures that hold

| Departure | Why it holds |
|---|---|
| A window of sequence numbers replaces the set of used contexts | The context covers the coordinator's index, boot ID and sequence number, and the holder takes that boot ID from its own link. A window survives reconnections, other boot IDs and suspensions. It expires after every seed that the holder had at its last use, and a full table refuses instead of evicting. The honest triple's seed cannot return: its owner sends it to one subscription, whose cursor only advances |
| An ID is announced only after the members' acknowledgements | IDs are hints, and `start_signing` computes them again. A member that withholds its acknowledgement delays only its own triples |
| The context also has the 5 processes | It only separates more attempts. A holder that shows two boot IDs causes a fallback for its own keys |
| Additive zero shares after `λ_i` | The honest triple's seed makes its three fragments uniform apart from their sums, which follow from the signature and the attacker's shares |
| The VOLE runs on random inputs, and round 2 sends `δ` | Each half leaves the pool before a job sees it, and cannot be cloned. Checks 4 and 5 bind `a' + δ` to `R_j` and `Y_j` |
| The zero sharing uses the setup of one of the pair's two VOLEs | Both signers hold a half of that VOLE, so they agree while a setup is being replaced |
| Round 2 can travel to the coordinator with the fragment | The coordinator's round 2 never depended on it, and the audit event still precedes the fragment |
| Digits and tree nodes are numbered from the least significant bit | It permutes the leaves, and each hash still has a unique position |

## Wrong guesses

- The anti-replay window seemed the likeliest fault. A return to an earlier boot ID, a repeated seed update and a seed job that finishes
  after a suspension all fail to repeat a context.
- `hash_buffer` pads into a buffer of 16 KiB, so an oversized response looked like a panic. `read_corrections` checks the exact length first.
- Eight jobs answer one peer at once, which looked like eight guesses of `Δ`. The setup's lock covers both check 1 and the destruction.

## Not checked

- The papers of SoftSpokenOT, Half-Tree and VOLE+ were not read. The trees were traced from the specification, and steps A to E were
  followed as arguments. The leakage bound of check 1 with `k = 4`, and the 90 bits of the binary VOLE, were not derived again.
- Neither composition has a proof. The paper's theorem for five holders is provisional, and assumes static corruption.
- Constant time was checked in the source only. The instruction traces were not run, and they cover branches but not addresses.
- The limb bounds of the kernels rest on their tests. The mutations were read, not run.
- The Python transcripts follow the same specification as the Rust code, so they cannot reveal an error of design.
