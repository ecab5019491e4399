# The co-signer signed rejected transactions, and counted one twice

**Found by** a model tester, on anvil and LiteSVM. A rejected transaction was signed for a second client, after a rename of its rule, and 10 minutes later when its queue entry had expired.
A transaction that a freeze had kept from being signed could be neither rejected nor subjected to a new threshold. A Solana transfer counted once for each signer.
A second tester saw `approval show` omit a removed approver of a signed transaction.

**Cause.** Amounts were keyed by the hash of the signing requests, and votes and rejections by the hash of the summary, which has the client and the rule names. A known hash skipped every check.

**Fix.** `compute_identity` hashes what the chain executes: the sender and the digest, the unsigned Bitcoin transaction, or the Solana message. Each row of `transactions` lists what it has charged to each rule.
A repetition passes every check, and is charged only the excess. A rejection neither expires nor is deleted, and is accepted after a co-signature. A signed entry shows the key of a removed approver.

Votes hold for another request of the transaction only if its effects and fee are those that people saw, and its keys or its rules too: which outputs of a PSBT are change depends on the request.
The summary is unchanged, so approval IDs and earlier `approval` commands stay valid.

**Migration.** Format 1 stored no transaction, so its approvals get an identity from the summary. For Solana, such a rejection also denies another message with the same fee payer, blockhash and effects.
Rejections that had expired but were not yet deleted hold again.

**Cost**, of all changes to the ledger together. `benches/cosigning.rs` at 4,000 requests/s, 3 alternating runs of 3 rounds of 5 s, with release builds of the co-signer.
The co-signer, 5 nodes and the load shared 4 cores of a busy machine (load average 110 on 32 cores), so the latencies are mostly noise. No request failed.

| Median and range of 9 rounds | a082da2f | Now |
|---|---|---|
| CPU time per request | 0.196 ms (0.176 to 0.206) | 0.209 ms (0.189 to 0.224) |
| p50 | 8.1 ms (6.9 to 10.8) | 8.6 ms (6.9 to 14.4) |
| p99 | 38 ms (27 to 258) | 46 ms (32 to 337) |
| Ledger per transfer | 745 bytes | 880 bytes |

**Test.** `tests::identity` in keymend-cosigner, `test_psbt_whose_keys_sign_separately_has_one_amount_and_one_rejection`, and `tests/withdrawals/test_ledger_model.py`.
