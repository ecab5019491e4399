# A later refusal freed the nonce of an unknown outcome

**Found by** a model tester. A send timed out, and its resend got -32005 "project ID request rate exceeded". The next payment took the nonce and was acknowledged, and the late delivery of the first replaced it.

**Cause.** A refusal of a resend freed the nonce unless it had one of two phrases for a rate limit. But a refusal concerns only its own transmission: even missing funds can arrive before a delayed one does.

**Fix.** Only a transaction whose every transmission was refused frees its nonce, whatever the wording. `repetition` carries that fact, so it outlasts a restart. Treating every repetition as unknown would let two refusals for lack of funds block the account.

**Correction.** A model tester refuted "every transmission was refused" three times. Each time, a late delivery replaced an acknowledged payment.

- HTTP 503 with a JSON-RPC error counted as a refusal, because the status was dropped. Now 408, 499 and 5xx to a send are unknown outcomes with any body. Test: `test_http_failure_with_a_json_error_is_an_unknown_outcome`.
- A call decided that its transmission was the only one before a concurrent repetition sent another. Now the history marks the second transmission, and the first call reads that mark when it records its outcome. Test: `test_refusal_after_a_concurrent_transmission_frees_no_nonce`.
- The fact does not outlast a restart: `repetition` omits a transmission that a kill left unanswered. Now only the process that set the flag trusts it. So a repetition that is refused after a restart keeps its nonce, and blocks the account until it is accepted or cancelled. Test: `test_refusal_of_a_repetition_after_a_restart_frees_no_nonce`.

**Replaced** by [one invariant](nonce-of-a-sent-transaction-was-reused.md), after two more orders.

**Cost.** If the node permanently refuses a transaction after an unknown outcome, later calls get `nonce_blocked` until it is cancelled.

**Test.** `test_no_refusal_frees_the_nonce_of_an_unknown_outcome` and `test_repeated_refusal_blocks_no_payment`.
