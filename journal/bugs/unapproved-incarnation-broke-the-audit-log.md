# An abandoned replacement made a retained audit log fail verification

**Found by** a model tester.

**Symptom.** `audit verify` exited with 1, and `audit query` ignored the rest of the file.

**Cause.** A blank node signed checkpoints before its approval, and the readers stopped at an untrusted one.

**Fix.** A node signs no checkpoint until the cluster state has its incarnation. `audit query` reports an untrusted checkpoint, and reads on.

**Limit.** A log that already has such a checkpoint still fails `audit verify`. It looks exactly like a chain that someone has recomputed and signed with their own key.

**Tests.** `unapproved_incarnation_leaves_the_log_intact` and `reading_continues_after_an_untrusted_checkpoint`.
