# `layout status --watch` ended on the word of one outdated node

**Found by** a model tester, in [the fix for unreachable clusters](layout-watch-without-nodes.md). The cluster file and the only
reachable node both lacked a drain. The command printed "old layouts none" and exited with 0.

**Cause.** The rule that 3 holders of each key must answer applied only to layouts that were already known to be old.

**Fix.** It applies to the newest known layout too. A node whose state could not be downloaded counts as silent. The report names these
nodes; the command then exits with 3, or keeps watching.

**Test.** `status_is_not_taken_from_one_outdated_node`.
