# One state machine for the recovery

**Problem.** Seven flags in `Reconciler` and `Context` said whether a node knows its keys, and five files wrote them. The rule for the markers `inventory-complete` and `store-lost`
ran in the driver, and the simulator substituted a simpler one.

**Choice.** `RecoveryTracker` has four enums and one transition function. A review had proposed two enums of three values. That loses states which the rules distinguish: a store can be lost and rebuilt,
and a process can verify its inventory after it has lacked a share. All 96 combinations are reachable, and a test checks each transition from each.

**Evidence.** The tracker alone left the trace hashes of 2,000 seeds unchanged. With the marker rule in `Node`, 10,000 new seeds passed. The simulated operator now also counts a disk with `store-lost` as a replacement, as the real guard does.

**Cost.** The rule runs on the node's tick, once a second. The driver ran it twice a second, so a kill can now precede `store-lost` for up to 1 s after a repair.
