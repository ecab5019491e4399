# `key list --cursor` always failed with an outdated cluster file

**Found by** a model tester (`clients/3`).

**Cause.** The cursor named a layout that the file lacked, and the command asked no node.

**Fix.** It then merges the nodes' state, and reads the cursor again.

**Test.** `listing_continues_at_a_cursor_whose_layout_the_cluster_file_lacks`.
