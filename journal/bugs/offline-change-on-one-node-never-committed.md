# An offline change could not be committed once a node had started with it

A model tester restarted one node with a file that had an offline enrollment. Every `cluster sync --operator-key` then exited with 4.

**Cause.** The change counted as delivered, so the request for votes lacked its body.

**Fix.** A change that needs a commit counts as undelivered, and is checked, until 3 nodes have it. From 3 on, `cluster sync` sends its body unless it has expired.

**Test.** `offline_change_that_some_nodes_have_is_committed`.
