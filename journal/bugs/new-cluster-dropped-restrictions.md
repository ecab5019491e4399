# A restore into a new cluster dropped restrictions

**Found by** a model tester.

**How it showed.** Keys with a freeze of their own or of their namespace signed after `restore enable`. So did a disabled key whose offline enabling had been discarded
after an export; the archive's own cluster then refused the restore for lack of that change.

**Causes.** The restore read only the key statuses. The export saved the client's cluster file, with changes that no node had.

**Fix.** A key that was frozen stays disabled, unless the new cluster has the same freeze of its namespace or the cluster, which spares 60,000 status records. The proposal
sets each key policy for the new ID, and warns of a namespace's. An export saves only what nodes have sent.
The own cluster no longer demands a missing change that only enables a key, lifts a freeze, names an operator or sets the move rate.

**Limit.** A discarded change that 0.2.0-alpha.2 has archived stays there. `backup status` reports it, and the cluster's file can replace the archive's.

**Cost.** An export queries the status of every node at least twice.

**Tests.** `new_cluster_keeps_the_freezes_disablings_and_key_policies_of_the_old_nodes`, `restore_refuses_a_cluster_that_lacks_changes_of_its_archive`.
