# Seeded tests of the gateway and the co-signer

Most of their bugs lay where a process or a message stops halfway. Three seeded tests in `tests/withdrawals` interrupt the real programs, and compare what anvil has paid with a model.

| Test | Interruptions | At a082da2f |
|---|---|---|
| `test_ledger_model.py` | Regular stops with a move of the ledger, kills, and power losses that drop unsynced writes, between requests and before, during or after a request's sync | 3 of 4 seeds find [a rejection that ends](bugs/cosigner-had-three-identities.md) after a rule's rename or for a second client. The fourth finds a lost vote |
| `test_faults_at_each_step_pay_each_withdrawal_once` | At each of 5 calls to the Ethereum node: a lost request, response or lookup, a stop of the gateway, or a power loss of the co-signer | Both seeds find [a used nonce that is reported as a denial](bugs/gateway-forgot-signed-transactions.md) |
| `test_nonce_model.py` | Refused, late and failing sends, lost responses, and power losses of the gateway at a send, a lookup or a count | All 4 seeds stop at the first error code that the node passes through. At 144918aa, all find [a nonce that two payments share](bugs/contested-nonce-was-blocked-or-acknowledged.md) |

## What the fixes cost the co-signer

`benches/cosigning.rs` at 4,000 requests/s, in 3 alternating runs of 3 rounds of 5 s, with release builds of the co-signer and the same nodes.
The co-signer, 5 nodes and the load shared 3 cores of a busy machine (load average 105 on 32 cores), so the latencies are mostly noise. Every run finished.

| Median and range of 9 rounds | a082da2f | 88a530bf |
|---|---|---|
| CPU time per request | 0.178 ms (0.103 to 0.192) | 0.202 ms (0.173 to 0.219) |
| p50 | 7.0 ms (4.2 to 373) | 7.5 ms (5.0 to 16.0) |
| p99 | 149 ms (17 to 3,490) | 58 ms (24 to 302) |
| Ledger after a run | 45 MB | 54 MB |

Three earlier runs of 88a530bf alone had 0.160 to 0.247 ms, and a p99 of up to 1,029 ms.
