# Retries of lost keys starved the repair of intact ones

A model tester replaced 3 of 6 nodes with 600,000 keys, and stopped a helper for a minute. Two replacements stayed at about 38,000 of their 200,000 intact keys, with all nodes up.

**Cause.** Only the retries of `blocked` keys were deferred. A lost key returned every 10 to 20 s with the priority of a repair, which is ordered by key ID. Once a node had more lost keys
than it could query in that time, the high IDs and all deferred tasks never ran.

**Fix.** Every call that queues a task names a `Lane`. Repairs go first, and no timer puts a task there after its third round. Retries and rechecks then take turns, each oldest first,
and rechecks are limited to 1,000 per second. New evidence, such as a listing, a row or a returning holder, takes a task out of the rechecks.

| Option | Why not |
|---|---|
| Defer lost keys like blocked ones | A repairable key whose holder has returned would wait behind every lost key, and the node would query them at full speed for good |
| One limited rate for all but repairs | 200,000 keys that a full disk has blocked would need 200 s |
| Rechecks strictly last | Keys that stay blocked would starve them |

**What the first fix missed.** On real processes all intact keys were then repaired, but a few lost ones were always `blocked`, so the recovery did not stay complete.
Among 1,000 rechecks per second some miss an answer. A lost key now keeps its verdict for up to 3 immediate further rounds while the late holder is responsive. And a key that a
briefly silent holder had blocked waited behind all rechecks, since only a new link ended that wait. A holder that answers again now ends it too.

**Scans of all tasks.** In the next run all intact keys were repaired again. But when one replacement's last `pending` key ended, it stopped concluding rounds and answering queries,
and up to 9,676 lost keys per node stayed `blocked` for the remaining 50 s. Several functions scanned all 300,000 tasks on the event loop: at each return of a holder, and, once no key was `pending`,
for status reports, listings, summaries and inventory pages. They now use two indexes, `resumable_keys` and `undecided_keys`, which the simulator compares with the tasks.

With both, the tester's script passed in its one run, with 6 nodes on 4 cores of a busy machine. About 270 s after the helper's return, each replacement had repaired its 200,000 intact keys and reported all 299,352 lost ones.
`key list` then took 195 s. No profile of the stalled node exists, so the scans are the cause by reading only. No test fails without the indexes, since simulated time does not count that work.

**Cost.** With over 15,000 lost keys, each is queried less often than every 15 s. That delays only changes that no inventory shows. A lost key still keeps its whole task, of about 4.7 KB.

**Test.** `repair_schedule::retries_of_lost_keys_starve_no_repair`. Without the fix, 39 of 67 intact keys were repaired after 3 minutes.
`recovery_stays_complete_when_rechecks_of_lost_keys_miss_single_answers` and `keys_that_a_paused_holder_has_blocked_do_not_wait_for_the_rechecks` show the two omissions.
