# A drained node that could not erase blocked the retirement

**Found by** model testers. With a stalled disk, or a cut link to one new holder, the node went on counting keys that had moved. The operator had to stop it.

**Cause.** It erases a share only after a write and a confirmation by all 5 new holders, and any count above 0 blocked.

**Fix.** Such a node counts like a stopped one, if it is drained, serves, has completed its recovery, and no node reports an unrecoverable key. A link counts as cut only if its other end answers the operator.

**Argument.** The guard accepts exactly the statuses that it accepts once that node is stopped, which its message advised: each key needs 3 other holders that count 0, and one that knows all its keys.
The dropped count is above 0 whether or not the keys have moved. It could tell of a key that all other holders deny, but that takes more than 2 faulty holders, and the node then finds the key unrecoverable, which keeps its count in force.
If it has not found that yet, the key is as exposed as on a stopped node.

**Rejected.** Leaving the keys whose erasure is in flight out of the node's count. Stalled writes fill the window of tasks, so that would work only for a handful of keys.

**Cost.** The removed node keeps its obsolete shares, as a stopped one does.

**Tests.** `drained_node_with_a_stalled_disk_permits_the_retirement` was the expected failure. `drained_node_with_a_cut_link_permits_the_retirement_only_after_the_move` is new.
`blocker_names_the_remedy_for_a_drained_node_that_cannot_erase` asserted the refusal, and now does so only while the unreachable holder is down.
`blocker_names_the_remedy_for_a_drained_node_with_a_stalled_disk` is its former second case, beside 2 stopped holders.
