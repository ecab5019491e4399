# A retirement was refused for good after 4 replacements beside a dead node

**Found by** the simulator: 5 of 200,000 seeds failed with L4 after [the guard for the only holder](retirement-removed-the-only-holder.md).

**Causes.** There were two.

| Seeds | Cause | Change |
|---|---|---|
| 61019874, 61110218 | The replacements had learned all their keys, and then restarted. A real node stores that in `inventory-complete`; a simulated disk lacked the marker | Simulated disks have it, and lose it with a damaged record |
| 61065805, 61171348, 61174418 | Four nodes that can hold a key together with the dead one lost their disks before any of them had inherited an inventory | The refusal is right. The simulated operators follow it, and name the dead node in `--accept-key-loss` |

**Why no evidence can exist for the second group.** Take such a run, and add a key on exactly those 5 holders, created through one of them. Its creation involves
no other node. It does not move, because its holders fail first. After the losses, every disk that runs has the same content in both runs, also the disks to which
other keys have moved. A guard that permits the first run therefore removes the last share in the second, where the silent node may be intact.
Only a sixth witness of each creation would tell them apart. A cell of 5 nodes has none, and existing keys have none either.

The simulated operators accept the loss only in the healed phase, with one dead node, and if the disks show that state. All checks still run afterwards, including
that the removed disk had no needed share and that every confirmed key is listed and signs.

**Wrong guess.** That the new holders of the moved keys could vouch. They know only the keys that have moved.

**Tests.** `successive_replacements_permit_the_retirement_of_a_dead_fifth_holder`, and `moved_keys_do_not_show_that_a_silent_holder_has_no_other_key` for the second run above.
