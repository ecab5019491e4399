# A cell that restarted in a partition signed for a revoked client, without an alarm

**Found by** a model review of the documented limits. A test asserted the signature.

**Cause.** A starting cell gave the other cells 0.5 s to dial it, and then served with its own majority.

**Fix.** If a whole cell restarts, it waits up to 2.5 s for a majority of the voters, which shares a node with every commit quorum. Otherwise it serves with the alarm `started_without_voters`.
Only the member with the lowest ID dials the voters, and the others start when it serves. With all members dialing, 1,000 nodes would open 64,000 links after a power loss.
A [first start](keyless-disk-counted-as-a-first-start.md) does not wait, so a new cluster raises no alarm.

**Why the voters are not required by default.** `start_quorum = "cluster"` does that, and then no node starts while half of the cluster is down. A cell in a partition receives the same messages as one whose
other cells are down, which must sign (P4). Requiring the voters only if the whole cell starts fails too: that cell would not return from its own power loss. So **a longer partition still misses the revocation.**

**Cost.** A cell that restarts while half of the voters are down serves 2 s later. Single restarts and replacements, and a restart of all nodes, are not delayed.

**Tests.** `returning_cell_catches_up_with_the_voters_after_a_short_partition`, `cell_that_starts_without_the_voters_serves_with_an_alarm` and `restart_of_all_cells_is_not_delayed_by_the_voters`.
The expected failure is `returning_cell_in_a_long_partition_does_not_sign_for_a_revoked_client_by_default`.
