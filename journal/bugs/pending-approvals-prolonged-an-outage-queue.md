# Pending approvals prolonged the gateway's queue during a co-signer's outage

**Found by** a model tester. One of two co-signers was stopped, and the other needed an approval for 12 concurrent payments of one account. The last call took 11 times `--timeout`.
With the stopped one listed first, that was a regression of [the precedence of a pending approval](cosigner-outage-hid-a-pending-approval.md).

**Cause.** Each call waited for the stopped co-signer and then ended with `approval_pending`. That counted as progress, which renews the deadlines of the queued calls.

**Fix.** A pending approval is no progress if it took over half of the timeout. The queued calls then get `unavailable`, and have sent nothing.

**Cost.** The same happens behind a running co-signer that is so slow.

**Test.** `test_pending_approvals_do_not_prolong_the_queue_of_a_cosigner_outage` failed without the fix.
