# One error of `io_uring_enter` disabled the audit ring until a restart

**Found by** a model tester.

**Symptom.** After one `EAGAIN`, each new ring failed at its first write.

**Cause.** The failed writer, whose queue has a stray entry, served every later ring.

**Fix.** A thread replaces it once its writes have ended.

**Tests.** `thread_replaces_io_uring_after_a_failed_submission`.
