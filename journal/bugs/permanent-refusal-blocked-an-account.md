# One permanent refusal stopped all payments of an account

**Found by** a model tester, whose proxy answered excessive gas with -32005, as Besu does.

**Cause.** The gateway took -32005 for a rate limit, and a rate limit for an unknown outcome. It resent the transaction before each later payment, and failed each time.

**Fix.** -32005 and an HTTP status of 4xx, except 408 and 499, are refusals, which free the nonce once a lookup has shown that the node lacks the hash. A rate limit stays retryable.
This fix also claimed that a rate limit settles no earlier transmission, which held for only two wordings: see [later-refusal-freed-an-unknown-nonce.md](later-refusal-freed-an-unknown-nonce.md).

-32603 or 5xx can also follow a delivery, so the gateway [cancels such a transaction](nonce-of-a-sent-transaction-was-reused.md) instead.

**Test.** `test_refusal_is_not_acknowledged_and_blocks_no_payment` and `test_rate_limit_does_not_free_the_nonce_of_an_unknown_outcome`.
