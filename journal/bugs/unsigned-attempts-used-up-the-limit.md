# Attempts that were never signed used up the daily limit

**Found by** two model testers. Each request during a freeze was charged. While one of two co-signers was down, the other charged five attempts at one withdrawal, which differed only in their fees.

**Cause.** A co-signer commits an amount before anyone else decides, and recognized only an identical transaction. The wallet discarded the status of a key that it had read.

**Fix.** Ethereum transactions with one sender, chain and nonce are charged as the largest of them, since the chain executes only one. That argument holds [only within one version of a rule](reverted-rule-edit-lost-an-amount.md). After a read or a refusal has shown a restriction, the wallet reads the key again before it asks a co-signer.

**Bitcoin.** Each signature covers all inputs, so at most one of two transactions with a common input is valid. Those with the same lowest input are charged as the largest of them.
An attempt that adds a lower input still counts again. Joining all transactions that share any input would be wrong: A and C can both be mined although each conflicts with B.
The fix changed the key of a Bitcoin row, so a PSBT that the unreleased 144918aa has signed counts again when it is repeated. One that 0.2.0-alpha.4 has signed counts once.

**No fix is possible** for the rest. In each case, the co-signer cannot distinguish an honest client from a thief, so it counts the amount, which loses no funds.
`test_request_that_meets_a_freeze_does_not_use_up_the_limit` is expected to fail.

| Attempt | The thief's run with the same messages |
|---|---|
| The nodes refuse a co-signed request because a freeze has begun | The client reports that, but got its signature just before the freeze, or gets it after an unfreeze. A refusal by one node proves nothing about the other holders |
| A Solana transfer with another blockhash | Both messages execute |
| A Solana transfer with the same durable nonce | The "nonce" is a recent blockhash, which the co-signer cannot know without the chain. By the runtime's rules as read, each message can then execute in another slot |

**Test.** `transactions_with_one_nonce_count_as_the_largest`, `test_psbts_with_the_same_inputs_count_as_the_largest` and `test_requests_during_a_freeze_do_not_use_up_the_limit`.
