# A repetition with a higher fee replaced another withdrawal

**Found by** a model tester. A was refused for its fee, and B, with equal fields, took the nonce. A's repetition with a higher fee replaced B. Both were acknowledged, and one was paid.

**Cause.** A changed `data.transaction` lost its call's ID, so it looked like a fee increase of B.

**Fix.** A changed object keeps the ID, and replaces only a transaction with that ID. After a restart, it may take a used nonce only if the node has its own previous transaction.

**Test.** `test_changed_repetition_replaces_only_its_own_transaction`.
