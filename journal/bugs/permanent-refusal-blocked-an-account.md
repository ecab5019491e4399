# One permanent refusal stopped all payments of an account

**Found by** a model tester, whose proxy answered excessive gas with -32005, as Besu does.

**Cause.** The gateway took -32005 for a rate limit, and a rate limit for an unknown outcome. It resent the transaction before each later payment, and failed each time.

**Fix.** -32005 and an HTTP status of 4xx, except 408 and 499, are refusals, which free the nonce once a lookup has shown that the node lacks the hash. A rate limit stays retryable.
This fix also claimed that a rate limit settles no earlier transmission, which held for only two wordings: see [later-refusal-freed-an-unknown-nonce.md](later-refusal-freed-an-unknown-nonce.md).

**Open.** -32603 or 5xx can also follow a delivery. If the node always answers one transaction so, later calls get `nonce_blocked` until it is cancelled. Freeing its nonce would let a late delivery displace an acknowledged payment, and an automatic cancellation [caused worse bugs](gateway-sent-unrequested-transactions.md). `test_permanent_internal_error_blocks_no_other_payment` is expected to fail.

**Test.** `test_refusal_is_not_acknowledged_and_blocks_no_payment` and `test_rate_limit_does_not_free_the_nonce_of_an_unknown_outcome`.
