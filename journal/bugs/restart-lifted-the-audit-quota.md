# Each restart lifted the audit quota for a second

**Found by** a model tester.

**Symptom.** A refused client got hundreds of further signatures after each restart.

**Cause.** The quota is limited by the size of the log, which was 0 until the archive thread's first pass.

**Fix.** The log is measured when it opens.

**Tests.** `exhausted_account_stays_exhausted_after_a_restart`, which had set that size itself.
