# `cluster can-stop` and the alerts ignored the audit quota

**Found by** a model tester. Two holders refused the only client, `can-stop` permitted the stop of a third, and no key signed. `KeymendAuditVolumeAlmostFull` began its 30 minutes only when the quota had stopped that client.

**Cause.** The quota applies per client, so such a node is ready and counts as a verified holder. It refuses a steady client when one day remains, which was also the alert's threshold.

**Fix.** `can-stop` counts a node that refuses any client as down, and names it. The alert's threshold is 2 days, and `KeymendAuditQuotaExhausted` reports a refusal.

**Rejected.** Ignoring the keys that already lack 3 such holders: a status does not name the clients, so the nodes can refuse different ones.

**Cost.** One flooding client blocks planned stops until space is freed.

**Tests.** `one_client_cannot_use_the_audit_space_of_another`, and `deploy/alerts.test.yml`.
