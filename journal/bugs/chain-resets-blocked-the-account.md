# Resets of a development chain blocked the account

**Found by** a model tester, as a regression of [contested nonces](contested-nonce-was-blocked-or-acknowledged.md). After each reset of anvil and restart of the gateway, nonce 0 got another row.
The 33rd payment got `nonce_blocked`, whose message did not name the file. Without mining, the second got `outcome_unknown`.

**Cause.** Rows were keyed by the chain's ID alone, and the limit of 32 contenders counted payments that had been mined.

**Fix.** Each row has the hash of the genesis block, and does not apply where both hashes are known and differ. The hash is no part of the key, so an unreadable block hides no row, and no chain deletes another's rows for that reason.
That covers a new anvil process. But `anvil_reset` kept the genesis hash in 3 of 3 trials, and so does `evm_revert`. So the limit now counts only unreported transactions, and its message names the file.

**No fix is possible** for the wait after such a reset without mining. The gateway sees the same genesis block, count and lookup as beside a node that has dropped a payment, or lags.
There, the earlier transaction can still replace the new one, so an acknowledgement before a block would be wrong. The message says to delete the file.
`test_payment_after_a_reset_with_one_genesis_block_needs_no_block` is expected to fail. It uses `evm_revert`, because the first `anvil_reset` after a transaction changed the base fee of block 0, and so its hash.

**Cost.** One request for each account and process. Each reset with one genesis block adds a lookup to a payment with a reused nonce. Format 3, which was never released, has one more column.

**Test.** `test_history_of_another_genesis_block_contests_no_nonce` and `test_resets_with_one_genesis_block_do_not_block_the_account`.
