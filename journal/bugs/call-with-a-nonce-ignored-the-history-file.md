# A call with a nonce ignored the history file

[Contested nonces](contested-nonce-was-blocked-or-acknowledged.md) have replaced the rules for the file, and closed the open orders except a start without it.

**Found by** a model tester. After a restart, two kinds of call took a nonce that the file reserved.

| Call | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| With its own nonce, from a lagging count | It replaced an acknowledged payment | That path never read the file | If the node has the row's transaction pending, with another recipient, value or data, the call gets `nonce_taken` | `test_own_nonce_replaces_no_other_payment_after_a_restart` |
| A repetition | It was acknowledged, and a late send then replaced it | `check_repetition` ignored a row of `outcome_unknown` whose hash the node lacked | It gets `nonce_blocked`, unless the row is its own last attempt | `test_repetition_takes_no_reserved_nonce_after_a_restart` |

A cancellation is exempt from both. The repetition does not get `nonce_taken`, because the row can be another attempt of the same call, whose caller would then pay twice.

**Cost.** A new call with its own nonce reads one row, and looks up the hash if there is one.

**Open.** The file has only hashes. If the node lacks the row's transaction, a new call with its own nonce can be the repetition that `nonce_blocked` asks for, so it is sent: `test_own_nonce_takes_no_reserved_nonce_after_a_restart` is expected to fail.

A model tester found a regression of the second fix. After `outcome_unknown`, a fee increase that gets HTTP 429, and a restart, the row has the first attempt's hash, while the repeated object has only the last one's. The call and all new payments get `nonce_blocked` until the caller repeats the first error's object. Neither the row nor the object shows that both hashes belong to one call, and ignoring the row lets a late send replace an acknowledged payment. `test_first_attempt_does_not_block_its_fee_increase_after_a_restart` is expected to fail.
