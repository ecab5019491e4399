# The gateway sent transactions that no call had requested

[Contested nonces](contested-nonce-was-blocked-or-acknowledged.md) have replaced the rules for the file, and closed the open orders except a start without it.

**Found by** a model tester, as regressions of [6901241b](nonce-of-a-sent-transaction-was-reused.md).

| Trigger | Effect | Test in `test_gateway_history.py` |
|---|---|---|
| A kill during a batch whose first send got HTTP 502 | Paid twice | `test_unanswered_batch_pays_once` |
| `eth_signTransaction` after a kill | Paid twice | `test_killed_call_is_neither_sent_nor_blocks_its_nonce` |
| A kill during a call with its own nonce | Other payments got `nonce_taken` | The same |
| An outage after a kill | The retry cancelled its own payment, and was told that it was paid | `test_blocking_payment_is_never_cancelled` |
| `eth_signTransaction` beside a blocking payment | It sent a cancellation | The same |
| A rehearsal on a fork at the same host and port | Paid on the real chain | `test_payment_on_a_fork_is_not_sent_to_the_real_chain` |
| An unreadable genesis block | Paid on another chain | `test_payment_is_not_sent_to_another_chain_with_an_unreadable_genesis_block` |
| The write of a refusal fails | Paid after a restart | `test_refused_payment_is_not_sent_after_a_failed_write` |
| A second gateway shares the file | It paid a refused payment | `test_gateway_that_shares_the_file_sends_no_refused_payment` |
| A full volume | No start | `test_gateway_pays_without_the_default_history_file` |

**Cause.** The gateway resent the transactions in its file, and cancelled blocking ones. So each way in which the file could be stale, shared or foreign moved money.

**Fix.** The file has only hashes, which nothing can send, and only those that a response is about to report. A row reserves its nonce if the node has the hash, or if the answer was `outcome_unknown`.
The automatic cancellation, the orphans, the genesis block and the node's address are removed. A default file that cannot be opened or written causes a warning.

Two more resends are removed:

- After a disconnect, a payment with an unknown outcome was resent, as in 6f5ce54e, although its caller could have made a new call. Now it blocks the account until a call repeats or cancels it.
- The earlier transaction in a changed `repetition` from another process only reserves its nonce, and not even that if it was refused.

**Options.**

| Option | Why not |
|---|---|
| No file | A restart beside a lagging count replaces an acknowledged payment |
| Write before the send | Each kill during a send would block the account, and so would a refusal whose write fails |
| Block on an acknowledged hash that the node lacks | Each reset of a development chain would block the account |

**Cost.** One sync for each response with a payment, outside the account's lock. `nonce_blocked` lasts until a caller acts: after a permanent -32603, and after an unknown outcome with a disconnect or a restart.

**Open.** Each has an expected-failure test, and each is in 6f5ce54e too.

- The send of a killed call can arrive late, and replace the next payment: `test_late_delivery_of_a_killed_call_replaces_no_payment`.
- A start without the file, or beside a node whose lookups lag too, can reuse a nonce: `test_restart_without_the_history_reuses_no_nonce`.
- `test_permanent_internal_error_blocks_no_other_payment`.

The gateway cannot see a response that is lost after its write, so it resends that payment as if the caller had got `outcome_unknown`. A new call then pays twice: `test_new_call_after_a_lost_error_response_pays_once`.

**Test.** `test_nonce_model.py` retries a killed call as a new one, and checks that each process sends only what a call to it has requested. A killed send is lost in that model.
