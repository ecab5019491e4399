# Gateways that shared a history file refused equal withdrawals

**Found by** a model tester, as a regression of [the late mark of a reported hash](unsent-response-counted-as-reported.md).
A caller paid equal withdrawals through two gateways in turn. In 2 runs, 31 and 38 calls got `nonce_used` for a hash that it had already received.

**Cause.** The mark follows the response, and waits behind other syncs. The second gateway read the row meanwhile.

**Fix.** Before `nonce_used` for a row from the file, the gateway polls that row until 1 s [after the request](repeated-batch-times-out-after-a-kill.md). Only a stored mark makes the call a new payment, as before.

**Cost.** After a kill, that error takes up to 1 s longer, and the account's other calls wait. A mark that takes over 1 s still causes the error, as the reference says.
A call that arrives up to 1 s before another gateway answers an equal one is a new payment, as it is beside an open call to the same gateway.

**Test.** `test_gateway_that_shares_the_file_sees_a_late_report` shows that the row is read again. It passes without any wait, so `test_gateway_waits_for_a_missing_report` requires the 1 s, and fails with a timeout of 0.
