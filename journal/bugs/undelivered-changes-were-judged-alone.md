# Undelivered changes were judged one by one, or not at all

**Found by** a model tester, after restoring all disks from backups while the operators kept their newer cluster file.

| Effect | Cause | Fix |
|---|---|---|
| `cluster sync` delivered 3 replacements together, and no key signed | Each fencing was checked alone | Each is checked together with those that passed before it |
| `cluster sync` delivered a drain with its retirement, and 15 of 80 keys did not exist | The retired layout was still the nodes' newest, so no key awaited a move | A retirement needs a later layout on the nodes |
| One operator's `freeze` delivered a withheld retirement | Its early delivery sent the whole file to a node that lacked the rotation | That delivery sends only the freeze |
| `node confirm --dry-run` delivered the file's changes | It delivered before it read the option | It delivers nothing |
| `--discard-withheld` replaced a symbolic link, and its target kept the change | It saved without the lock and the resolved path | It edits the file as a merge does |

**Tests.** `undelivered::sync_withholds_the_third_of_three_single_fencings`, `undelivered::discard_follows_a_symbolic_link`,
`undelivered::dry_run_of_a_confirmation_delivers_nothing`, `retirement_needs_a_later_layout` and
`undelivered::freeze_after_an_undelivered_rotation_delivers_no_withheld_change`.
