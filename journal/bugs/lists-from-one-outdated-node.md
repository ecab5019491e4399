# The lists and the history trusted one outdated node

**Found by** a model tester. Six of 7 nodes had stored a revocation, a freeze and a policy, and only the seventh ran. With an older cluster file, `client list`, `freeze list`,
`policy list` and `cluster history` omitted those changes, and exited with 0.

**Cause.** They checked for failed downloads, but not for silent nodes.

**Fix.** They, and `operator list`, share the [rule of `layout status`](layout-status-from-one-node.md): if the unread nodes can be 3 holders of a key, they print what is known and exit with 3.

**Cost.** A list from the cluster file alone now exits with 3 too, once the cluster has nodes.

**Tests.** `status_is_not_taken_from_one_outdated_node`. A model tester found that the rule ignored the older active layouts: `silent_holders_of_an_older_layout_may_have_later_changes`.
