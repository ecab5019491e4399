# The playbooks of three zones stopped 3 holders at once

**Found by** a model tester. All three waited for one paused node, continued together, passed `can-stop`, and stopped their node. The key did not sign.

**Cause.** Nothing excluded another playbook between the check and the restart. The control machines share only the cluster.

**Fix.** The playbook creates `planned-stop-NODE_ID` in the node's runtime directory, and the status reports it as `is_stop_planned`. `can-stop` counts such nodes as stopped.
Each playbook marks before it reads, and unmarks only after a refusal or once the cluster is healthy. So the last one to mark finds each other's node marked, silent, or healthy again. No timeout is involved.

**The first fix caused a bug**, which a second model tester found: a refusal removed only a marker that the same run had created. The markers of two interrupted playbooks then refused
every repetition on a healthy cluster. A refusal now removes the node's marker in any case. That run stops no node, and a node that is down counts by its status.
Two nodes that a rollback had repaired also kept their markers until the cluster was healthy, which refused the repair of a third. A playbook now begins by removing the marker of each ready node.
A third tester showed that the marker was also the only record of an unfinished restart, so a silent or faulty node was then no longer repaired first. That record is now a file of its own,
which only the final wait removes, and `can-stop` gets only the nodes that will restart.

**Rejected.** Time slots per zone depend on how long `can-stop` takes. An announcement route would let any client with `inspect` block maintenance, and needs an expiry.

**Cost.** Simultaneous playbooks can all be refused. The marker of an interrupted playbook counts until that playbook is repeated. Earlier releases report no marker, so an upgrade from them is not protected.

Tests: `operations::reports_redundancy_and_which_nodes_can_stop` and `tests/ansible/run`.
