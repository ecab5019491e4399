# Attempts that were never signed used up the daily limit

**Found by** two model testers. Each request during a freeze was charged. While one of two co-signers was down, the other charged five attempts at one withdrawal, which differed only in their fees.

**Cause.** A co-signer commits an amount before anyone else decides, and recognized only an identical transaction. The wallet discarded the status of a key that it had read.

**Fix.** Ethereum transactions with one sender, chain and nonce are charged as the largest of them, since the chain executes only one. That argument holds [only within one version of a rule](reverted-rule-edit-lost-an-amount.md). After a read or a refusal has shown a restriction, the wallet reads the key again before it asks a co-signer.

**Limit.** The requests that are open when a freeze begins are still charged, and so are changed attempts on Bitcoin and Solana. A refund would need proof that no node has signed.

**Test.** `transactions_with_one_nonce_count_as_the_largest` and `test_requests_during_a_freeze_do_not_use_up_the_limit`.
