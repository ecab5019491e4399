# Two refused calls waited for each other

**Found by** a model tester, as a regression. After a restart, a refused call was repeated while another call was being sent with its nonce, and that send was refused too. Each call then got `nonce_taken` by the other.

**Cause.** The gateway imports a payment that another process has refused, since a kill can have hidden a later send. The import stayed behind the owner, and inherited the nonce at the owner's refusal.

**Fix.** A refused payment is imported only for a free nonce, so that its own call sends it at once.

**Test.** `test_two_refused_calls_do_not_wait_for_each_other_after_a_restart`.

**Open.** Both need a cancellation, and each has an expected-failure test.

- If that repetition is refused again, it gets `outcome_unknown`, and the history file keeps its block across restarts: `test_refused_repetition_after_a_restart_blocks_no_payment`. Without the import, a call would be reported as refused while a killed send can still pay it.
- A disconnect during an unknown outcome blocks the account: `test_disconnect_during_an_unknown_outcome_blocks_no_payment`. A resend pays twice if the caller has made a new call, a reuse of the nonce lets the late send replace an acknowledged payment, and the gateway cancels nothing by itself.
