# Payments were acknowledged behind a nonce gap

**Found by** a model tester. An account with 100 ether sent 60 twice, and anvil dropped the second. Three later payments got hashes and were never mined.

**Cause.** The gateway resent the dropped payment, ignored the node's refusal, and went on to the next nonce.

**Fix.** Unless the node accepts the resend or reports its nonce as used, the new call fails with `nonce_blocked`, which names the transaction. Every later call resends it first.

**Options.** Giving the nonce to the next payment would keep the account going, but the dropped one is acknowledged and can still be in another node's pool. One of the two would be lost silently.

**Cost.** The account sends nothing until the cause is removed or the payment is cancelled. The gateway notices a drop only 2 s after the send, so payments within that time still queue behind it.

**Test.** `test_dropped_payment_that_the_node_refuses_fails_later_ones_until_it_is_cancelled`.
