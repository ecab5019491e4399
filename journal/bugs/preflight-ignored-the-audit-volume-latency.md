# `node preflight` did not measure the syncs of the audit volume

**Found by** a model tester.

**Symptom.** It exited with 0 for a volume whose syncs took 200 ms.

**Cause.** It measured only the data directory.

**Fix.** With `audit.directory`, it measures that volume too.

**Tests.** `preflight_measures_the_syncs_of_the_audit_volume`.
