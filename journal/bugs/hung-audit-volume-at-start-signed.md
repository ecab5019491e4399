# A node whose audit log never opened was ready and signed

**Found by** a model tester.

**Symptom.** With a volume that hung at the start, `/readyz` was 200 and 10 of 10 signatures succeeded.

**Cause.** Only an error of the opening made the log unavailable.

**Fix.** A stalled log that is not open is unavailable. An output that waits for it is dropped after 3 s.

**Tests.** `node_whose_log_never_opened_refuses_to_sign`.
