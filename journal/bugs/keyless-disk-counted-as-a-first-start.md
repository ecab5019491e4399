# A disk without keys counted as a first start

**Found by** a model tester, in two gaps of 97f01eeb.

- A cell restarted in a partition. One member had no share, and served after 0.5 s. The others followed it, and signed for a revoked client without [the wait for the voters](returning-cell-ignored-the-voters.md) or an alarm.
- A cell's first 5 nodes were restored to backups without keys. They denied and omitted keys at once, without [the wait of 2.5 s](simulator-restored-a-majority-of-an-earlier-cell.md).

**Cause.** Both waits applied only to a disk with entries.

**Fix.** They also apply if the stored state has the node's approval. A first start has it at most in the cluster file, so a new cluster, an added node and a blank replacement still do not wait.
Such a node, or one of 0.2.0-alpha.4, could end the others' wait too. So a restarted node follows a serving peer only if that peer has link format 8 and an incarnation that the node had stored, or has finished its round,
which needs a serving majority. The member that dials the voters is the lowest of the first kind.

**Argument (T3, K3).** Each change only makes a node wait in more cases, for the same 2.5 s at most.

**Cost.** A whole cell without keys now restarts like one with keys. A node that restarts while all its serving peers are new and have unfinished rounds starts 0.5 s later, or 2.5 s without the voters.

**Limits.** A copy of a directory from before its node's approval or first start is the same as a first start. A member whose approval the others had stored, and which starts for the first time beside their restart, still ends their wait.
Telling it apart needs a field in the heartbeat. `restored_earlier_cell_without_approvals_omits_no_key_while_the_added_nodes_connect` and `first_start_of_a_member_does_not_end_the_wait_for_the_voters` expect these two failures.

**Tried.** A prototype applied both waits to every start. Both of those tests then passed, but 22 of the 63 others that ran failed.
Every new cluster then refuses named creations and listings for its first 2.5 s, the first cell of a new cluster waits for the others and can raise a false alarm, and added nodes count as restored.
It was undone: it costs every installation, and a partition of over 2.5 s still gives the same wrong answers. A node cannot apply the waits selectively, since such a directory has the bytes of a first start.

**Tests.** `keyless_member_does_not_end_the_wait_for_the_voters`, `restored_earlier_cell_without_keys_omits_no_key_while_the_added_nodes_connect`, and `first_start_of_a_cell_does_not_wait_for_the_voters` for the cost.
