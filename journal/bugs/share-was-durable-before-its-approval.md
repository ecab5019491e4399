# A replacement with a stored share defers its own approval

**Open.** **Found by** the simulator at c9d26160: `keymend-sim replay 205089475` fails with "T3: node_id 3 does not serve although nodes {1, 3, 4, 5} are running".
It is a liveness bug of one node. No share is lost, and it was not reproduced on real processes.

## The trace

| Time (s) | Event |
|---|---|
| 2.2566 | A blank node 3 accepts its uncommitted approval `740656`, and starts its repair |
| 2.2677 | It loses power. The disk keeps one repaired share, but not the earlier write of the cluster state |
| From 2.3573 | It restarts twice. Its pulls return one change, which it never accepts, and the run ends at 29.6 s |

## Cause

`select_admission` in `link/voting.rs` lets a node with keys take an uncommitted replacement only if 2 cell peers vouch for its operators (T12). It counts authenticated links only.
`update_link` in `link/connection.rs` authenticates no link while the node has no approved incarnation. So the node defers its own approval, and stays in `AwaitingApproval`.
The exemption for a node without keys assumes that a share is never durable before the approval, which nothing enforces.

The checker is right. The commits since a5e72c22 did not cause the bug: they change neither function nor the storage writer, and the rule is in 0.2.0-alpha.4. No earlier build was run.

## On real nodes, from reading

The seed's power loss cannot cause this state. `commit_batch` in `keymend-node/src/storage/writer.rs` syncs the cluster state before the keys of a batch, whereas the simulated disk keeps any subset of a batch.
A failed write of the cluster state can cause it: the writer still stores keys, and the node repeats the failed write only after 1 s. The process must end before a repetition succeeds, and the node's cluster file must lack the approval.

The workaround is to install the current `cluster.json` and restart the node, because a node takes the changes of its own file. A commit of the approval should also end the wait. Neither was run.

## Test

`replacement_serves_after_a_restart_with_a_share_and_no_stored_approval` in `keymend-sim/tests/rules/commits.rs` expects the failure. It uses the failed write, and the node is still in `AwaitingApproval` after 60 s.

## Proposed fix

In `select_admission`, while `context.incarnation` is `None`, also count unauthenticated links whose key is the current incarnation of a cell peer (`is_link_key_approved`), once per node ID.
Two approved peers then still vouch for the operators, and no format changes. Admitting every replacement in `AwaitingApproval` would be simpler, but would remove the protection of T12 from a node with shares.
The alternative is to store no share until the approval is durable, which does not help a directory that is already in this state.

No fix was attempted: the diagnosis ended minutes before the last landing, and a change of T12 needs a second reader and a run of many seeds.
