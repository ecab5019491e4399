# A nonce with an unknown outcome either blocked the account or replaced a payment

**Found by** model testers, in eight orders that [earlier](gateway-sent-unrequested-transactions.md) [fixes](call-with-a-nonce-ignored-the-history-file.md) had left open or caused.

| Order | Effect | Test |
|---|---|---|
| A killed send arrives late | It replaced an acknowledged payment | `test_late_delivery_of_a_killed_call_replaces_no_payment` |
| After a restart, a call gives the nonce of an unknown outcome | The same | `test_own_nonce_takes_no_reserved_nonce_after_a_restart` |
| An `outcome_unknown` response is lost, and the caller makes a new call | Paid twice | `test_new_call_after_a_lost_error_response_pays_once` |
| A first transaction overtakes its caller's lookup | Paid twice | `test_new_call_after_the_late_send_of_an_unanswered_one_pays_once`, `test_new_call_after_a_disconnect_during_a_slow_send_pays_once` |
| The node never accepts a transaction with an unknown outcome | `nonce_blocked` | `test_permanent_internal_error_blocks_no_other_payment` |
| A refused payment is refused again after a restart | `nonce_blocked` | `test_refused_repetition_after_a_restart_blocks_no_payment` |
| A caller disconnects during an unknown outcome | `nonce_blocked` | `test_disconnect_during_an_unknown_outcome_blocks_no_payment` |
| A fee increase gets HTTP 429, and the gateway restarts | `nonce_blocked` | `test_first_attempt_does_not_block_its_fee_increase_after_a_restart` |

**Cause.** A nonce was either free or reserved. But no node can tell a lost transaction from a late one, so each order got one of two wrong answers, and each fix moved some orders to the other.
The file was written after the send, and had one hash for each nonce, so a restart needed rules of its own.

**Fix.** A third state, which the chain decides.

| State of a nonce | Meaning | Who may send with it | A payment is acknowledged |
|---|---|---|---|
| Free | It has no live transaction | Any call | When the node accepts it |
| Held | The node has a live transaction, this process has acknowledged one, or its resend has not failed yet | That call, its fee increases and its cancellations | When the node accepts it |
| Vacant | It has live transactions, but is not held | Any call, which makes it contested | |
| Contested | Live transactions of several calls have it | Those calls, until one is mined | When it is mined |

- A transaction is *live* from before its first transmission until the node has refused every transmission.
- **Durable before a send:** its hash, nonce, call ID, digest and fees, and the hash of its recipient, value and data. If that write fails, nothing is sent.
- **A restart knows** all of that. Its mark of a reported hash [was wrong at first](unsent-response-counted-as-reported.md), and can be missing. It lacks the signed bytes, so it resends nothing. The same rules apply before and after it.
- The later writes only delete a refused row or mark a reported one. Their loss costs a wait for a block, or one `nonce_used`.

*No acknowledged payment is replaced.* A payment is acknowledged, under the history's lock, only if no other call's transaction is live or if it is mined. Afterwards its nonce is held.
*No unknown outcome blocks.* A vacant nonce goes to the next payment, below 32 unreported transactions with that nonce. The gateway neither sends from the file nor cancels.

**Indistinguishable runs.** In one run, a caller loses its answer, finds no payment and calls again. In another, a second withdrawal with equal fields arrives while the first caller waits.
The gateway sees the same messages. A second nonce pays twice in the first run, so the new call contests the same nonce, or gets `nonce_used` with the earlier hash, once. In the second run, that costs one more call.

**Options.**

| Option | Why not |
|---|---|
| Skip the nonce | Later payments would be acknowledged behind a gap |
| Outbid the earlier transaction | A fee decides only in one node's pool, and the caller has not agreed to it |
| Never resend an unknown outcome | Each timeout would make one of two callers start again, with new approvals |
| Send although the write has failed | A kill would free the nonce |

**Cost.** A second sync for each payment, and one query. Both syncs were under one lock for all accounts, which [more than halved the concurrent rate](history-syncs-serialized-all-accounts.md). In 3 alternating runs of 60 sequential payments on a busy machine, the median rose from 34.5 to 37.5 ms at 144918aa to 39.3 to 42.2 ms.
A contested payment waits for a block, so with 12 s blocks and the default timeout of 10 s, it can get `outcome_unknown` and then be paid. A payment fails while the file cannot be written.
An equal withdrawal after a lost answer gets one `nonce_used`. After a reset of a development chain, each payment waited for its block, and [the 33rd reset blocked the account](chain-resets-blocked-the-account.md). The file has format 3, and format 2 is converted.

**Open.**

- A start without the file: `test_restart_without_the_history_reuses_no_nonce`. If the node's count omits the earlier transaction, the gateway has neither its hash nor its nonce, and sees exactly what a first start sees.
  Only a refusal of every first start would be safe, and 0.2.0-alpha.4 promises a start without a file. The replaced payment's funds stay in the account.
- If the node has dropped an acknowledged payment, a new process cannot resend it, and the next payment contests its nonce. From reading, so it does after a restart if both the node's count and its lookup lag. A reorganization can undo the one block that decides.

**Test.** Each test above fails at 144918aa. `test_nonce_model.py` now delivers killed sends late, drops the gateway's unsynced writes, loses responses, gives nonces, fails transactions for good, and makes new calls
as the reference says. All 4 seeds fail at 144918aa, and 27 further seeds passed with the fix. In 2 runs of 60 s with 6 concurrent callers, 1 s blocks, 20 kills and late sends, each of 693 withdrawals was paid once.
The first version of the fix let a lagging lookup free a counted nonce after a restart: `test_lagging_lookup_after_a_restart_frees_no_counted_nonce`. Tests that expected `nonce_blocked` behind an unknown outcome now deliver that transaction late, and check that no acknowledged payment is lost.
