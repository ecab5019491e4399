# A fenced node passed `node preflight`

**Found by** a model tester, in [the check `identity`](preflight-passed-a-wrong-sealing-key.md).

**Cause.** The check read only the host's cluster file, which no node updates.

**Fix.** It merges the stored cluster state as `node run` does, but without the lock, and then the states of the reachable nodes.
It says how many answered. None does before a cluster's first start, so that alone fails nothing.

**Cost.** The preflight takes 3 s longer if a node is silent.

**Test.** `preflight_fails_for_a_fencing_that_only_the_peers_or_the_data_directory_have`.
