# `layout status --watch` succeeded although it reached no node

A model tester ran it with a cluster file that lacked a drain, while no node was reachable. It printed "old layouts none" and exited with 0.

**Cause.** Watching skipped the check for reachable nodes, and the file alone had no blocker.

**Fix.** It waits until a node answers, whose state it then merges.

**Test.** `watch_does_not_end_while_no_node_is_reachable`.
