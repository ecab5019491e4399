# A layout change after a retirement made healthy nodes recover

A model tester added a node to a cluster with 45,000 keys, retired the first layout, and drained 4 nodes. Without any fault, up to 15,598 keys were `pending`, and listings failed for 60 s.

**Cause.** A key that a change does not move keeps its record, and so a row of the retired layout. `is_responsible_for_row` passed that row to the holders in every active layout.
So each future holder opened a task for each key that it would only receive later, and stored a forwarding record.

**Fix.** The row passes to the holders in the active layouts up to the target of the latest retirement. That is normally one layout.

**Why K4 still holds.** A retirement shows that every key has the holders of its target. So a row of a retired layout now counts exactly like a row of that target, whose holders in later
layouts never were responsible. `key_not_found` and a new key for a name need holders in every active layout (S7, L2), so the target's holders still withhold both. When the target
is retired in turn, each node compares its rows again, and denies nothing until then.

**A wrong first attempt.** It took the layouts up to the first number above the retired ones. Two layouts can share a number, and one can be the target of the other's retirement.
The new phase of the simulator found that in 5 of 4,000 seeds.

**Tests.** `repair_schedule::layout_change_after_a_retirement_makes_no_key_pending`. A fifth of the simulator's seeds now make 3 layout changes without a fault, and no node may query an intact key.
Without this fix and [the next](rechecks-of-unmoved-keys-starved-repairs.md), 100 of 1,000 seeds fail.

That phase first began while frames of an earlier fault were still delayed. In seed 1000573000716, a filter had delayed one `Pull` per second by 55 s, and the `Page` for each failed the check of an idle cluster.
The phase now begins after the last delayed frame has arrived. Its checks are unchanged.
