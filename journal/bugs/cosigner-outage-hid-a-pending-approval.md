# One co-signer's outage hid another's pending approval

**Found by** a model review, and reproduced with two co-signers. If the first was stopped, the client got `unavailable` without the second's `approval_id`. In the other order it got `approval_pending`.

**Cause.** Both errors are retryable, and the first in the list won.

**Fix.** A pending approval takes precedence over an outage, so people can vote during it.

**Cost.** The outage shows only after the approval. Until then each such call takes the whole timeout. At first that [prolonged the gateway's queue](pending-approvals-prolonged-an-outage-queue.md).

**Test.** `test_stopped_cosigner_hides_no_pending_approval` failed without the fix.
