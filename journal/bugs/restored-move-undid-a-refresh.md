# A restored move undid a refresh that only former holders had (V7)

**Found by** a model review, on real nodes. Backups brought back a move from before a refresh. The nodes with the refresh were no holders of the moved version, and erased it.

**Cause.** Only a holder of both versions [objected](repaired-holders-undid-a-refresh.md), because only a holder may start the replacement.

**Fix.** A former holder keeps its settled resharing while 3 new holders would replace their version, and its earliest time is unknown or before the known time of the resharing. It suggests the key to them. They query it, find the same condition, and deal.

**Argument.** A former holder erases only after all 5 new holders have answered. If the version is from backups that precede the refresh, the condition holds, by the argument for holders and with its open cases.
The kept resharing is the only state, so restarts lose nothing. The same 3 can deal. Their replacement has a time since their start, which ends the objection. The rule only erases later, so V1 holds.

**A second reader refuted the first version** twice. The erasure counted answers of earlier rounds, and the objection did not; both do now (`refresh_outlasts_a_restored_move_whose_holders_answer_in_turn`).
A holder in a lifted layout objected for good, because no new holder can verify its version; it no longer objects (`holder_in_a_lifted_layout_does_not_object_to_a_restore`).

**Cost.** A former holder that returns with a resharing causes one dealing if no new holder knows the time of its version. A corrupt former holder can cause one after 3 of them have restarted (T4).

**Tests.** In `mixed_backups`: `refresh_outlasts_a_restored_move` and `return_of_a_former_holder_causes_no_dealing`.
