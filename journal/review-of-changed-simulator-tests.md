# The simulator's changed tests and exceptions

A model that had not written these changes compared each with its form in 0.2.0-alpha.2.

| Test or check | Finding | Now |
|---|---|---|
| `creation_that_cannot_settle_is_abandoned_and_blocks_nothing` | Weakened: replacements took the place of the 3 restores | Three cases with exact codes. Restores after a confirmation, and replacements, give `creation_conflict` on all 5 nodes. The original case cannot be a confirmed key, and must yield exactly one key |
| `creation_with_one_share_and_one_dead_holder_does_not_block_a_retirement` | Its set-up waited for the timeout that blocked names | It reaches the same state, including the long silence, with the same assertions. `creation_that_waits_for_a_dead_holder_does_not_block_a_retirement` has the original order of faults |
| V1 in the storage check | It permitted the erasure of an abandoned creation | No erasure: the share must stay on the disk as released, and no disk may ever have had its settle certificate |
| `mixed_backups::has_converged` | Weakened: it skipped the nodes outside the active layouts | All nodes again |
| T7, a cancelled destruction | It no longer excuses a majority that lacks the cancellation. Every honest holder must have lacked it within 5 s of the erasure, and no protocol can stop that | Unchanged |
| P7 with a fenced backup (seed 2652782) | Its share of a new key counted as lost from the start | It counts as a disk, so the adversary may lose 2 others, and the key must survive. The operators salvage the backup if its loss would be the third (T8). The seed no longer replays, so `key_of_a_fenced_backup_must_survive_two_further_losses` has its faults |

A replaced process that keeps running still uses the fault budget, while its replacement reports an incomplete recovery.

## Fault sequences

| Sequence | Where it is random |
|---|---|
| Several blank nodes, beside nodes that are down | `edit_layout`, with the degraded phase |
| A late restart that drops prepared creations, and retries | `drop_prepared_creations` |
| Backups of different ages | Within P7's budget in every seed with restores. On all nodes, across refreshes, moves and retirements, in `key_with_three_shares_converges_from_backups_of_random_ages` |
| A former holder that misses a move | Layout changes with stops, partitions and restores. Paused moves have only directed tests |

## Seed 1,000,002,035,830

A cancellation reached no node before 4 holders had erased the key. A later request got `key_unrecoverable`, which was true, and the checker called it false. It now accepts that code only for a key that
a destruction has validly erased, and of which the disks have no 3 shares.
