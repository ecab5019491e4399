# A rollback waited for a node that `upgrade.yml` had started

**Found by** a model tester. The playbook started a stopped node, which stayed silent. Each rollback then waited for that node before it would repair it.

**Cause.** Only a restart left the record that puts a host first. The start of a stopped node did not.

**Fix.** Each start within `upgrade.yml` leaves [a record of its own](ansible-rollback-restarted-started-nodes-together.md).

**Test.** `tests/ansible/run` (node 2 starts on a wrong port).
