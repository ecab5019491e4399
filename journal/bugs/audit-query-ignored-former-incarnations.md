# `audit query` ignored the logs of replaced nodes

**Found by** a model tester. After 3 successive replacements, a query over every node's directory printed 282 of 300 signatures and exited with 0.

**Cause.** Each chain that starts at sequence number 0 counted as complete, and a replacement starts a new chain.

**Fix.** The query compares the signers of the checkpoints with all incarnations in the cluster file, those of removed nodes included. It exits with 4 if
logs of 3 nodes are absent and one of them is a former incarnation's, and names the `--since` that avoids this.

**Cost.** It also does so if those 3 nodes had no key in common, or if one never ran.

**Test.** `query_reports_the_absent_logs_of_three_replaced_nodes`.
