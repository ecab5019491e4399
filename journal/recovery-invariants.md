# What the simulator finds of the recovery bugs

The invariants of the repair schedule were written after its fixes, so they could have been unable to fail. This runs them on the last release.

| Invariant | Check |
|---|---|
| No key is `pending` without a loss | `random/idle.rs` reads every status 16 times after each layout change, and records each query of an intact key |
| An idle cluster sends only heartbeats | The same phase: no inventory, repair, dealing or settlement for 5 s |
| Several layout changes follow a retirement | Three, in a fifth of the seeds |
| A repairable key is repaired in bounded time | The degraded and healed phases, but beside at most 5 other keys. Only `tests/rules/repair_schedule.rs` has enough lost keys to starve a repair |

`random/idle.rs` was copied onto a082da2f, and seeds 0..400 ran with stand-in arithmetic:

| Code | Failed (R9) | Bug |
|---|---|---|
| a082da2f | 37 | Both |
| With only the sweep's fix | 37 | [Future holders recover](bugs/layout-change-after-a-retirement-started-recoveries.md) |
| With only the fix of `is_responsible_for_row` | 37 | [Unmoved keys are rechecked](bugs/rechecks-of-unmoved-keys-starved-repairs.md) |

The simulator also found [the restored move that stayed blocked](bugs/restored-stranded-move-stays-blocked.md).

Seeds 171059938, 1000172066847, 1000171013482, 1000171036910, 140106476, 194016471 and 194033745 pass. A seed changes with the code, so that shows little:
the directed tests keep those cases. Only 194033745 is known to have failed at 144918aa, and passed with its fix.

## Leads of the model testers

| Lead | Result |
|---|---|
| The creation of a lost key with a status is `unavailable` after a layout change | [Fixed](bugs/creation-of-a-lost-key-after-a-move.md#with-a-status-record) |
| A key that moves during a loss of 3 disks is not listed, and blocks a retirement | It was listed in every combination. [The refusal is right](bugs/old-shares-of-a-lost-move-blocked-a-retirement.md) |
| A restart beside 2 stopped nodes makes absent keys `unavailable` | [Fixed](bugs/absent-key-was-unavailable-beside-a-stopped-zone.md) from 6 nodes on |
| The damage of a destroyed key of another cell stays for lack of links | Not reproduced: the damage's own query opens them (`damage_of_a_destroyed_key_of_another_cell_is_erasable`) |
| `node salvage` passes a source without block 0 | [Fixed earlier](bugs/salvage-chose-the-wrong-sealing-key.md) |
| The memory and the pauses of changes of 16 MB, a slow pull of their pages, idle connections, and the delays that were seen once | Not tried |
