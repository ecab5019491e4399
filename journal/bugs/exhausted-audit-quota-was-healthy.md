# The cluster was healthy while the audit quota refused every signature

**Found by** a model tester.

**Symptom.** `cluster status --check` exited with 0, and after a restart 9,999 days remained.

**Cause.** Refused clients reached neither the status nor a metric, and refused requests add no growth.

**Fix.** The status has `exhausted_quota_count`, which fails `--check` and is a metric. Meanwhile 0 days remain, so the volume's alerts fire. The node stays ready, because it serves the other clients.

**Tests.** `one_client_cannot_use_the_audit_space_of_another` and `quota_applies_only_while_no_archive_command_keeps_up`.
