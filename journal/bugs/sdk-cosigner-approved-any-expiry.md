# A co-signer on an SDK approved any expiry

**Found by** a model tester. The cluster signed 310 s after the approval, so a client could collect approvals and use them together.

**Cause.** Only `cosigner approve` limited the expiry.

**Fix.** The limit is now in the decoding of a batch, which the CLI and both SDKs share. That also covers co-signers that sign `get_cosigned_message` themselves, and changes no function's type.

**Cost.** A co-signer whose clock is over 30 s behind the client's can refuse a new batch.

**Test.** `batch_with_a_distant_expiry_is_not_decoded`.
