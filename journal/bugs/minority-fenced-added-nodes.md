# A node change through one outdated node fenced 3 holders

**Found by** a model tester, in two forms.

**Symptom.** Node 1 missed the addition of nodes 8 to 10, and was the only one to run after a power loss. With an equally old cluster file, `layout add-nodes`
reused those IDs, and `layout retire` removed them after their readmission. The 3 nodes exited, and 6 to 10 of 100 keys stopped signing.

**Cause.** The fencing check covers only the nodes that the merged state has in a layout. Only `--offline` allowed for an outdated state, and one answer made a command online.

**Fix.** Every approval or removal that the fencing check does not cover needs a majority of the nodes, or `--accept-key-loss`. A removal with `--offline` needs that option too.

**Second form.** The majority is that of the merged state. A second model tester made it outdated with 2 nodes that had been down and 1 restored disk. That cluster answers
exactly like a current one with 2 nodes down, in which operators must be able to add nodes.

| Option | Result |
|---|---|
| The earlier of two first approvals wins the tie | Not built. Keys can have moved to the later host meanwhile, so the loss only changes sides |
| Derive every node ID from its host's key | Not built. Every deployment would get ten-digit IDs, and existing scripts would break |
| Require more answers | Alone, it ends additions among 5 nodes with one down |
| Require more answers for a chosen ID, and none for a derived one | Built |

**Argument.** An unknown addition is in an entry that follows a first unknown entry, which Q of the present voters have signed. With at most `Q - 3` silent voters,
3 of those have answered. Each has the entry or its lock, unless it is restored, replaced or corrupt, and the command finishes a lock before its own entry. So 2 faulty voters hide no
addition that was delivered to its voters. A derived ID depends on a fresh key, so another host has it with a probability of 1e-9. The two branches then merge as a fork with both hosts and both layouts.

**Limit.** Two submitters who run at the same time, with one faulty voter among 5, can still both pass the check. Both deliver to all nodes, so the tie is decided at once.

**Tests.** `minority_neither_adds_nor_readmits_nor_removes_a_node`, `restored_node_completes_no_outdated_majority`.
