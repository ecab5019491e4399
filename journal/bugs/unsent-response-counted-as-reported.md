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

**Open.** A response that is lost after the gateway has handed it to the connection cannot be told from one that arrived, and the next equal call is a new payment.
The file's write follows the socket's by the order of tokio's tasks, which is no guarantee; a kill between the two would act like that loss.

**Test.** `test_unsent_response_reports_no_equal_transaction`. `test_nonce_model.py` now stalls the syncs after an accepted send, kills a gateway that does not answer, and then looks only in the blocks.
Seeds 1 and 2 then pay twice without the fix. With only one such kill in a run, they passed.
