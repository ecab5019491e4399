# A key's row spread only 2 s after its confirmation

**Found by** a model review of the stated limits. A test asserted the faulty outcome: all nodes are killed 1 s after a creation, 4 holders are restored, and a read answers `key_not_found`.

**Cause.** Holders announced a row at their next tick, its recipients wrote it at theirs, and synced it a second later. The client's answer waited for none of that.

**Fix.** The coordinator of a creation, an import or a refresh asks the 3 holders that have stored the settle certificate to attest the row to the rest of the cell (`catalog/replication.rs`).
Each recipient syncs it and acknowledges it. The answer waits until half of the cell has done so outside the holders, or each responsive node there (`catalog/confirmation.rs`).
Every 250 ms the coordinator asks all 5 holders again, so 2 corrupt ones withhold nothing. A repeated request waits again. Moves have no client, and do not wait.

**Argument.**

- **K3.** A round forgets a key only if a majority of the cell lacks its row. With half of the cell outside the holders, the loss of all 5 is no majority from the instant of the answer. In a cell below 10 nodes, all other nodes have the row, which is all that it had after 2 s before.
- **K2.** A recipient needs equal attestations of nodes that could be 3 holders, as a pass does. A holder attests only a version that it has settled durably.
- **P4.** The wait is outside the dealing window, and ends after 1 to 3 s whatever the other nodes do. A node that is down, late or of the previous release is not awaited.
  It lacks the row like a node that is down at any other time, and K3 counts it so. A corrupt node can delay an answer by that timeout, in a cell below 12 nodes.
- **P7.** No rule about shares changes. The version has settled before the wait begins.

**What remains.** A slow or stalled node gets the row after the answer. Beside 3 holders of the previous release, or if one of them coordinates, the row spreads as before. A read can return a key while its creation's answer still waits.

No fix exists for the previous release. Its coordinator answers without a wait, and its holders send no attestation, while a recipient needs 3 holders' word (K2). Only a refusal of all creations during an upgrade would be safe,
and an upgraded node cannot refuse those that it takes no part in. `key_of_previous_release_holders_survives_their_restore_at_the_instant_of_its_answer` expects that failure, with holders that have the earlier peer format.

**Cost.** Three more one-way delays, one sync, and up to two batch pauses of 1 ms per cell peer. Each node outside the holders syncs once per batch.
These runs had 12 nodes of the dev profile on 3 cores of an overloaded machine, with and without the wait in turn. They make 200 single creations and a batch of 2,000. The first was the quietest, and the others are mostly noise:

| Run | Median without; with | 99th percentile | Batch, keys/s | CPU per key of the batch |
|---|---|---|---|---|
| 1 | 6.8; 12.8 ms | 10.8; 22.3 ms | 769; 573 | 3.7; 4.8 ms |
| 2 | 19.1; 34.2 ms | 42.1; 61.5 ms | 50; 200 | 12.6; 11.3 ms |
| 3 | 34.8; 31.7 ms | 75.7; 56.9 ms | 172; 138 | 8.1; 11.9 ms |
| 4 | 27.0; 28.9 ms | 49.8; 123.6 ms | 320; 250 | 8.1; 9.4 ms |

Not measured: a release build on idle cores, a cell of 48, and the effect on signing.

| Option | Why not |
|---|---|
| Fail the request without a quorum | A slow zone would stop creations and refreshes |
| Wait for a majority that includes the holders | 4 restored holders and the nodes that lack the row are a majority again |
| Send the settle certificate to the cell | Every node would learn every chain code |
| Holders sign the row, and the coordinator sends it | 43 instead of 129 frames in a cell of 48, but 129 signature checks, which no batch shares. Not built |

**Tests.** `tests/rules/catalog/confirmation.rs` in `keymend-sim`, and `four_restored_holders_deny_no_key_that_was_just_confirmed`.
