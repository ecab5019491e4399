# A quiet client showed a disabled key as `enabled` without a time limit

A model tester cut the peer links of the one node that a quiet Python client used. The client never learned of a disabling.

**Cause.** The periodic fetch preferred connected nodes, and nothing made a quiet client open a second connection.

**Fix.** Each periodic fetch also asks a random node without a responsive connection. Fetches after errors no longer postpone it.

**Cost.** A long-lived client opens one more connection every 5 s, until it has one to each node, and sends two small requests per interval instead of one.

Test: `cluster_state::learns_a_change_that_its_only_connected_node_lacks` in `keymend-client`.
