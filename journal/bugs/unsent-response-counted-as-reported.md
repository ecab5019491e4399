# A response that was never sent counted as reported

**Found by** a model tester, in [contested nonces](contested-nonce-was-blocked-or-acknowledged.md). A caller timed out, or the gateway was killed, during the sync after the node's acceptance.
The caller found no payment in the latest block and made a new call: 5 ether paid 10.

**Cause.** The gateway set `is_reported` and then waited for its sync, so the mark outlived a response that was never sent. `check_duplicates` set it earlier still, so a batch that disconnected used up its one `nonce_used`.

**Fix.** The mark is set with no await before the response, and the file gets it afterwards, without a sync. An open response only holds a counter, which its drop releases.

The mark had two meanings. For duplicates it must mean "certainly sent", so it has to follow the response. For four other rules it meant "may be acknowledged", so it had to precede it:
two that distrust a lagging lookup below the count, one that gives no second call an equal transaction's hash, and [one that protects a pending payment](lost-mark-let-a-contender-replace-a-payment.md). Those now apply to every row from the file. So a lost mark costs a `nonce_used`, and frees no counted nonce.

**Rejected.** Clearing the mark in `Drop` does not survive a kill. Two marks, before and after the response, would need the second sync.

**Cost.** A kill directly after a response can lose its mark, so the next equal withdrawal gets one `nonce_used`. No order of the two writes avoids both that and the double payment.
Two tests that kill the gateway at that moment and expect a new payment now wait for the mark first; one of them failed without that.
After a restart, a call with its own nonce that equals a transaction of the file, which the node has, gets `nonce_used` with `transaction_id` instead of that hash. `data.transaction` still gets the hash.

**Open.** Both need a field that identifies a new call, which `eth_sendTransaction` has only in its nonce.

*A kill directly after a response:* `test_kill_directly_after_a_response_refuses_no_equal_withdrawal` is expected to fail. The response and the mark are two system calls, and a kill can fall between them.
The successor then has the same file and the same call in two runs: in one the caller has the hash and wants a second payment, and in the other it has none. With the mark first, which was the old code, the second run pays twice.
So the two tests that wait for the mark had required the order that pays twice. `test_regular_stop_directly_after_a_response_refuses_no_equal_withdrawal` repeats their calls without the wait, with a regular stop, where the gateway can keep that promise.

*A response that is lost* after the gateway has handed it to the connection: `test_new_call_after_a_lost_response_with_a_hash_pays_once` is expected to fail. Behind a proxy, even the TCP acknowledgement arrives,
so the gateway sees exactly a second withdrawal with equal fields. An attempt gave one `nonce_used` for each equal transaction that was reported but still pending. That test then passed,
but the second of three equal withdrawals within one block was refused without any fault (`test_equal_withdrawal_beside_a_pending_one_is_a_new_payment`), which breaks ordinary callers.
From reading, it also pays twice if the block arrives between the caller's lookup and its call. It was undone.
The file's write follows the socket's by the order of tokio's tasks, which is no guarantee; a kill between the two would act like that loss.

**Test.** `test_unsent_response_reports_no_equal_transaction`. `test_nonce_model.py` now stalls the syncs after an accepted send, kills a gateway that does not answer, and then looks only in the blocks.
Seeds 1 and 2 then pay twice without the fix. With only one such kill in a run, they passed.
