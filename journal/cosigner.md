# Whole transactions and the co-signer

**Problem.** A model tester tried the cluster as a custodian would. A stolen client key could drain any token, Bitcoin or Solana wallet, because the
only co-signer was an example for ether. A policy locked out the gateway, and every chain needed the user's own digest code.

**Design.** One function, `SigningPlan::new(keys, transaction)`, yields the signing requests. The client and the co-signer both call it, and the
co-signer requires equality with the batch. So the decoded content is what is signed, and no second parser can disagree. Each chain then maps to
one list of movements and a fee, and the rules, the ledger and the queue know no chain. Nodes are unchanged.

## Attacks that shaped the rules

Each has a test in `tests/withdrawals/test_stolen_key.py` or `keymend-cosigner`.

| With the client key, a thief would | The first idea that fails | Rule |
|---|---|---|
| Burn funds in fees of empty transfers | `max_fee` alone | `max_fee_per_day` is required |
| Split an amount below the approval level | `approval.above` alone | `above_per_day` counts unapproved amounts; `max_amount_per_day` is required |
| Sign one Bitcoin input per request, and call the others foreign | Outflow = own inputs − change | Every other output is a transfer, and the fee counts all inputs |
| Understate the other input in each of two requests (CVE-2020-14199) | `non_witness_utxo` only for segwit version 0 inputs: the other input then poses as Taproot | It is required for every other input |
| Send change to a path that only he knows | Any derivable output is change | Only `m`, `m/0/i` and `m/1/i`, with a bounded index |
| Create a key, and send change to it | Change to any key of the request, or to any signing key: he funds his key with dust | The only signer, or a listed key; with the same rules as all signers |
| Add a second key, so that a strict rule no longer matches | The first rule that covers all keys | The first rule that covers any key, which must cover all |
| Use a rule for testnet or devnet on mainnet | A network in `chain` | No such field: these signatures name no network |
| Create token accounts and collect their deposits | Creation has no effect | The deposit is a fee, and the account must receive a transfer |
| Name a hostile token program in that creation, or a recipient in a lookup table | | Denied |
| Sign the hash of a smart account's transaction as a personal message | A prefix alone | Text only, and never 32 bytes |
| Show an approver other text than is signed, on the network or in extra JSON fields | A random approval ID | The ID hashes the summary, which has only coerced values |
| Wait for a restart on an empty disk, or for a renamed rule | Create a missing ledger; totals by name | `--create-ledger`; an unknown name counts for all rules of its asset |

alloy's decoder takes the `v` of a signed legacy transaction as its chain ID and ignores trailing bytes, so the input must equal its own encoding.
Its EIP-712 code ignores unknown domain fields and a declared `EIP712Domain`, and reads `""` as 0. All three are errors here.

## Options not taken

- **Remembering the claimed amounts per Bitcoin transaction ID** also stops the fee attack, without previous transactions. It needs rows that are never
  deleted, and fails with a restored ledger.
- **Counting a repeated transaction from its latest request**, as the example did. A thief who signs at once and waits has the same power, because
  a signed transaction does not expire. A transaction counts once in 24 hours, and again after that.
- **One row per movement, summed at the start.** At 4,000 requests/s a day has 345 million. The totals are by rule and minute.
- **`spl-token-interface`, `solana-system-interface` and `alloy-rpc-types-eth`.** The first alone needs 22 crates that the workspace lacked, with second versions of three Solana
  crates, to read 10 bytes. Exact slice patterns are stricter, and LiteSVM executes what they accept.
- **Asking only M of N co-signers.** A denial would then not stop a transaction until the policy is set, and N ledgers allow more than one limit.
- **The KMS secret as the token.** An upgrade would have given its holders Taproot keys.

## Measurements

`benches/cosigning.rs` in the dev profile, on 3 cores of a shared machine; 3 rounds each. The last row is from 9 rounds on an idle machine with 32 cores.

| Requests/s | Ledger | Load average | Co-signature p50 | Added to a signature's p50 | CPU per request |
|---|---|---|---|---|---|
| 4,000, before prepared keys | Disk | 236 to 330 | 33 to 2,677 ms | Not meaningful | 0.24 to 0.26 ms |
| 4,000 | Disk | 158 | 19 to 43 ms | 14 to 42 ms | 0.20 to 0.21 ms |
| 4,000 | Disk | 94 | 17 to 25 ms | 14 to 25 ms | 0.24 to 0.26 ms |
| 4,000 | Disk | 80 | 6.9 to 7.5 ms | 6.1 to 9.4 ms | 0.23 to 0.24 ms |
| 4,000, release profile | Disk | Idle | 1.3 to 1.4 ms | 1.4 to 1.6 ms | Not recorded |
| 4,000 | tmpfs | 78 | 3.1 to 5.8 ms | 3.2 to 5.3 ms | 0.20 to 0.23 ms |
| 1,000 | Disk | 81 | 4.0 to 4.8 ms | 3.6 to 4.9 ms | 0.39 to 0.41 ms |

Latency follows the machine's load: in the fourth row, each worker thread ran 18% of the time and waited for a core 31%. The gain of prepared keys is
within the noise. The ledger's thread takes 40% of a core, and a commit is its fixed cost, so CPU per request falls as the rate rises. If an idle
machine misses the goal, first move SQLite's checkpoints off that thread and delete old rows once per second instead of in each commit.

With `synchronous = NORMAL`, the power-loss test signs 200 ether against a limit of 150.
