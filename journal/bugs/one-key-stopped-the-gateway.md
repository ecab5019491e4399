# One key without a quorum failed a batch, and the gateway's start

**Found by** a model tester, who killed 3 holders of one key and restarted the gateway. It exited with 3, or failed every item of a `/v1/sign` batch.

**Cause.** Both read all keys first, and returned the first error.

**Fix.** A failed read is the error of that key's items. At the start, a retryable error is a warning, and the gateway keeps reading that account. Until then `eth_accounts` answers -32002, because a shorter list would put another account first.

**Test.** `test_unreadable_key_fails_only_its_items_and_is_no_success` and `test_gateway_starts_while_an_account_lacks_a_quorum`.
