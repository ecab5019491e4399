# A later refusal freed the nonce of an unknown outcome

**Found by** a model tester. A send timed out, and its resend got -32005 "project ID request rate exceeded". The next payment took the nonce and was acknowledged, and the late delivery of the first replaced it.

**Cause.** A refusal of a resend freed the nonce unless it had one of two phrases for a rate limit. But a refusal concerns only its own transmission: even missing funds can arrive before a delayed one does.

**Fix.** Only a transaction whose every transmission was refused frees its nonce, whatever the wording. `repetition` carries that fact, so it outlasts a restart. Treating every repetition as unknown would let two refusals for lack of funds block the account.

**Correction.** A model tester refuted "every transmission was refused" three times. Each time, a late delivery replaced an acknowledged payment.

- HTTP 503 with a JSON-RPC error counted as a refusal, because the status was dropped. Now 408, 499 and 5xx to a send are unknown outcomes with any body. Test: `test_http_failure_with_a_json_error_is_an_unknown_outcome`.
- A call decided that its transmission was the only one before a concurrent repetition sent another. Now the history marks the second transmission, and the first call reads that mark when it records its outcome. Test: `test_refusal_after_a_concurrent_transmission_frees_no_nonce`.
- The fact does not outlast a restart: `repetition` omits a transmission that a kill left unanswered. Now only the process that set the flag trusts it. So a repetition that is refused after a restart keeps its nonce, and blocks the account until it is accepted or cancelled. Test: `test_refusal_of_a_repetition_after_a_restart_frees_no_nonce`.

**Open.** The repetition of a refused cancellation gets `nonce_taken`; a new call works. A fix would let a repetition replace another call's payment, which needs its own argument. `test_repetition_of_a_refused_cancellation_is_sent` is expected to fail.

**Cost.** If the node permanently refuses a transaction after an unknown outcome, later calls get `nonce_blocked` until it is cancelled.

**Test.** `test_no_refusal_frees_the_nonce_of_an_unknown_outcome` and `test_repeated_refusal_blocks_no_payment`.
