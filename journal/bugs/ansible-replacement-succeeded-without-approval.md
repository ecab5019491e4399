# `replace.yml` succeeded without an approval

**Found by** a model tester, as a lead. It happens while the node's earlier host still runs.

**Cause.** The playbook waited only for a healthy cluster, which the earlier host provides.

**Fix.** It then asks `/readyz` on the new host, and fails with the next step.

**Test.** `tests/ansible/run` (host 6).
