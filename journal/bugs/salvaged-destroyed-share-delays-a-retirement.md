# A salvaged share of a destroyed key delays a retirement (open)

**Found by** a model tester, on real processes. All 5 holders of an erased key were replaced and salvaged, one from a backup that preceded the erasure. After a drain, `layout retire` was refused for a whole waiting period, and named no cause.
0.2.0-alpha.4 leaves such shares out.

**Cause.** [The salvage keeps the share](certificate-named-an-older-layout-than-the-row.md#a-salvage-of-all-5-holders), since no certificate has survived. One share cannot move, and the replacements count the period from their own start.

**Attempt.** A node whose only remaining keys were destroyed, with its own count still running, reported no count, like [one with a suspended share](retirement-removed-suspended-shares.md).
In the simulator the layout's guard then permitted the retirement with 1 or 2 shares, and refused it with 3. The tester's script still failed: the guard of a node's removal uses the held keys of a running node that has no count.

**Why it was undone.** Passing that guard too would remove shares that a cancellation can still need. No certificate exists, so nothing shows that any holder has erased the key.
With 2 shares on drained nodes and a third on a disk that awaits its salvage, the nodes see the same state as after a real erasure. The retirement would remove the 2, within the period that the nodes count for that very case.

**Changed.** The refusal says that an erasure waits for the node, and names the remedies: wait, or stop the node, which is the operators' own decision to give that share up. `docs/reference/procedures.md` has the row.
The hint also appears if that node counts only other keys, and only the manual names the remedy for a holder that has erased the key: another `cluster sync`.

**Tests.** `last_share_of_a_destroyed_key_delays_no_retirement` expects the failure. `retirement_names_the_waiting_period_of_a_destroyed_key_and_ends_with_it` checks the refusal and its end.
