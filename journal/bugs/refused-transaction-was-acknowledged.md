# A refusal with "unknown transaction type" was acknowledged

**Found by** a model tester, whose proxy supplied that wording.

**Cause.** It contains "known transaction", and that phrase skipped the lookup of the hash.

**Fix.** After an error, only the lookup acknowledges a payment. The phrase can at most turn a refusal into an unknown outcome.

**Cost.** One more call to the node when it already has a transaction.

**Test.** `test_refusal_is_not_acknowledged_and_blocks_no_payment` and `test_claim_of_a_known_transaction_needs_a_lookup`.
