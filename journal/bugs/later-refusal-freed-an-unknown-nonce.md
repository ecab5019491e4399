# A later refusal freed the nonce of an unknown outcome

**Found by** a model tester. A send timed out, and its resend got -32005 "project ID request rate exceeded". The next payment took the nonce and was acknowledged, and the late delivery of the first replaced it.

**Cause.** A refusal of a resend freed the nonce unless it had one of two phrases for a rate limit. But a refusal concerns only its own transmission: even missing funds can arrive before a delayed one does.

**Fix.** Only a transaction whose every transmission was refused frees its nonce, whatever the wording. `repetition` carries that fact, so it outlasts a restart. Treating every repetition as unknown would let two refusals for lack of funds block the account.

**Cost.** If the node permanently refuses a transaction after an unknown outcome, later calls get `nonce_blocked` until it is cancelled.

**Test.** `test_no_refusal_frees_the_nonce_of_an_unknown_outcome` and `test_repeated_refusal_blocks_no_payment`.
