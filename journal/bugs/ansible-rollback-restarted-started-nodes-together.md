# Every rollback was refused after `upgrade.yml` had started stopped nodes

**Found by** a model tester, as a regression of [the record of a start](ansible-rollback-waited-for-a-silent-start.md). The playbook started 3 stopped nodes, and failed because one was not ready. Each rollback then failed with "nodes 1, 2, 3 cannot be stopped safely".

**Cause.** Each start left the record of a restart, which only a healthy cluster removes. All hosts with that record restart as one batch, also those whose nodes are ready.

**Fix.** A start leaves its own record, `unfinished-start`, which counts only while the node does not answer. Only a restart, which `can-stop` has allowed for its batch, leaves the earlier record.

**Rejected.** To ignore any record of a ready node: a restarted node can be ready and still keep the cluster unhealthy, and its rollback would then wait for that cluster.

**Cost.** A node that is ready after its start no longer came first, which [a later fix](ansible-rollback-waited-for-ready-nodes.md) corrects.

**Test.** `tests/ansible/run` (3 stopped nodes, of which node 3 is not ready).
