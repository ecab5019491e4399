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

**Tried.** A minimum of 4 passes the test below, but nodes with a constant delay then refuse 129 of 1,000 requests. A separate minimum for batch items was not tried. **The bug is open.**

**Test.** `isolation::known_issues::single_request_is_on_time_beside_batches_on_three_slow_holders`.
