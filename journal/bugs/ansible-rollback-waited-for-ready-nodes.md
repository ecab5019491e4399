# A rollback waited for ready nodes that `upgrade.yml` had started

**Found by** a model tester, as a regression of [the separate record of a start](ansible-rollback-restarted-started-nodes-together.md). The playbook started 2 stopped nodes on a wrong peer port.
Both were ready, but had no link with each other. Each rollback then waited for a healthy cluster before it reached them.

**Cause.** That record counted only for a silent node.

**Fix.** Ready nodes with the record join the repairs if `cluster can-stop` allows all of them to stop together with those. Otherwise the order is as before.

**Rejected.** A play that restarts them in turn without a wait: the markers of the first two would make `can-stop` refuse the third.

**Limit.** If 3 holders of a key are among those nodes, the operator must stop them before the rollback.

**Test.** `tests/ansible/run` (nodes 4 and 5 start on a wrong peer port).
