# Batches make single requests late on slow signers

A documented limit said that a bulk client or a listing delays other clients. Five debug nodes with 2 cores each, on a busy machine, got 320 single requests
beside 3 concurrent commands of another client, in one run each:

| Command | Slowest single request |
|---|---|
| None | 22 ms |
| `key list` of 8,000 keys | 82 ms |
| Batches of Ed25519, of 200 KB messages, or of ECDSA | 105 to 112 ms |
| ECDSA batches with 2 holders down | 442 ms; 12 were late |

**Cause.** Each coordinator keeps at least 16 ECDSA sessions open, and signers run their jobs in order.

**Tried.** A minimum of 4 passes the test below, but nodes with a constant delay then refuse 129 of 1,000 requests. Admitting batch items only up to a quarter of the minimum window passes it too, but 4 open single requests would then starve every batch.
It also does not help signers with 24 ms per job, where 4 of 10 requests of another client fail beside the batches. **The bug is open.**

**Tests.** In `isolation::known_issues`: `single_request_is_on_time_beside_batches_on_three_slow_holders`, `second_client_gets_its_signatures_beside_batches_with_far_too_little_cpu`.
