# Rechecks of unmoved keys starved the repair of lost shares

A model tester paused the moves of a layout change that followed a retirement, and zeroed 800 shares of one node. After 41 s, 332 were still missing. Without clients, each node used 16 to 19% of a core.

**Cause.** Every 2 s, the sweep opened a task for each unmoved key whose record names a retired layout. Most keys have such a record. Those tasks had the priority of repairs,
so the rechecks of low key IDs kept overtaking the repairs of high ones.

**Fix.** The recheck exists for holders that compare no inventories, as after a restore. So only a key whose holders no active layout has gets one, and it waits in the
[lane of rechecks](lost-keys-starved-repairs.md).

**Cost.** A node rechecks at most 1,000 such restored keys per second.

**Tests.** `repair_schedule::keys_that_await_a_move_cause_no_queries` counted 2,900 queries in 10 s without the fix. The simulator's layout changes without a fault check the same.
