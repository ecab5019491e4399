# Answers preceded their rows during a layout change

**Found by** a model review, and reproduced in the simulator. In both cases the [wait for the row](row-spread-after-the-answer.md) ended at its timeout of 1 s, against K1.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A cell of 6 nodes with 12,000 lost keys doubles | The handovers used each witness's quota of 2,048 attested rows per tick, so its attestations for clients were dropped | Handovers have their own quota | `handovers_take_no_quota_from_a_refresh` |
| A refresh moves its key to another cell | The new holders ignored the requests of the coordinator, which is no cell peer. It also awaited only the members to which it had a link | A witness accepts a member of the key's cell in any active layout. The coordinator also awaits the other cell's members without a link | `refresh_into_another_cell_waits_for_half_of_that_cell`; no node outside the holders had the row before |

**Argument.** A request only makes a witness attest a row that it has, and the conditions for storing a row are unchanged (K2). The wait keeps its timeout (P4).

**Cost.** While several layouts are active, a peer can cause twice as many attestations per tick, and each row needs one more selection of holders. A refresh into another cell waits for the dials.
If too many members of that cell are down or run 0.2.0-alpha.4, one such refresh in 10 s takes the timeout, for each coordinator.
A model tester refreshed about 1,230 keys into another cell of a cluster of 65 nodes, on an overloaded machine. That took 81 and 95 s of CPU time, against 50 and 64 s with two earlier builds, and 32 and 33 s at a5e72c22.
Within one cell it took 34 to 46 s with all three builds, against 23 and 26 s. The first rise fits the added replication; the cause of the second is unknown.

**Limit.** A refresh into another cell uses the quota of the handovers, since its coordinator holds no share in the newest layout.
