# A stale pending count stopped the resends of acknowledged payments

**Found by** a model tester, as a regression of [the end of unrequested sends](gateway-sent-unrequested-transactions.md). A caller disconnected during an unknown outcome, and the Ethereum node later dropped its pool. The gateway acknowledged further payments behind the gap, and none was mined.

**Cause.** For a payment that it may not resend, `resend_payment` trusted a pending count of up to 60 s ago. That also ended the resends of the later nonces.

**Fix.** The rule is deleted, so the gateway looks up the hash. If the node lacks it, new payments get `nonce_blocked`. After the cancellation, the next payment resends the acknowledged ones.

**Cost.** One lookup. If a foreign transaction has taken that nonce, `nonce_blocked` lasts as long as the count lags.

**Test.** `test_no_payment_is_acknowledged_behind_a_dropped_unanswered_one`.
