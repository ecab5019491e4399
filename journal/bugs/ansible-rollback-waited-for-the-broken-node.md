# An Ansible rollback waited for the node that it had to repair

**Found by** two model testers: one with a node that did not start, one with a node that ran but was not ready. In the second case, the repeated upgrade also exited with 0.

**Cause.** Each restart first waited for the whole cluster, in inventory order. The final wait ran only after a restart.

**Fix.** A first play takes the nodes that are stopped, report that they are not ready, or are in an unfinished restart. They skip the first wait, but not `can-stop`. The final wait always runs.
A node that is merely silent is not among them, since a restart does not repair its network. **Cost:** two tasks per host, and one wait per batch that needs no restart.

**Limit.** If 3 holders of a key already cannot sign, `can-stop` refuses. Stop those nodes, and the playbook starts them with the earlier files.

Test: `tests/ansible/run` (node 4 is stopped, and node 5 is not ready).
