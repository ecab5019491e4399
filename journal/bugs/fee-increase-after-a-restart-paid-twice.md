# A fee increase after a restart made a repetition pay twice

**Found by** a model tester, on anvil. A send had an unknown outcome, the gateway restarted, and an operator raised the fee. The caller's repetition got `nonce_taken`, made a new call as documented, and paid twice.

**Cause.** The new process had no entry from which the increase could inherit the call's ID, and it took two IDs for two payments.

**Fix.** A call's ID records whether the caller chose the nonce, also through repetitions and restarts. `nonce_taken` needs proof of another payment: another recipient, value or data, or two nonces that the gateway chose. Otherwise the answer is `nonce_used`.
Two related answers are corrected: a repetition returns its own hash if the chain has mined that instead of the increase, and only a revert's `data` can displace `data.transaction`.

**Cost.** Callers that choose their nonces get `nonce_used` instead of `nonce_taken` for an equal payment, and must look at the chain.

**Test.** `test_fee_increase_after_a_restart_is_no_other_payment`, `test_repetition_returns_the_original_that_was_mined_despite_a_fee_increase` and `test_node_error_with_a_string_as_data_keeps_the_repetition`.
