# `layout retire` hid the cause of a stuck count

**Found by** a model tester. Three drained nodes had no link to one remaining node. The refusal called them unreachable, although they answered, and named no link.

**Cause.** A stuck count is treated as no count, so its node was not described.

**Fix.** If a cell has a blocker, the list also has the count and the fault of each stuck node. Only the text changes: the same states permit a retirement.

**Test.** `blockers_name_the_cut_link_of_each_drained_node`, which fails without the fix.
