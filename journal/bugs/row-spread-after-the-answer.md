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

**What remains.** A slow or stalled node gets the row after the answer. Beside 3 holders of the previous release, the row spreads as before. A read can return a key while its creation's answer still waits.

| Option | Why not |
|---|---|
| Fail the request without a quorum | A slow zone would stop creations and refreshes |
| Wait for a majority that includes the holders | 4 restored holders and the nodes that lack the row are a majority again |
| Send the settle certificate to the cell | Every node would learn every chain code |
| Holders sign the row, and the coordinator sends it | 43 instead of 129 frames in a cell of 48, but 129 signature checks, which no batch shares. Not built |

**Tests.** `tests/rules/catalog/confirmation.rs` in `keymend-sim`, and `four_restored_holders_deny_no_key_that_was_just_confirmed`.
