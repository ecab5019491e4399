# Second keys and undone refreshes that remain possible (L2, V7)

Model reviews found these. No fix was built for any of them.

| Case | Analysis |
|---|---|
| A name's 5 disks are lost | No fix exists without a further copy of each name. Only its holders store a name, so the cluster's state equals one with the same replacements in which it was never used. Refusing it would block every new name of those holders for good |
| No correct holder keeps a refresh | [No fix exists](backups-undid-a-refresh.md): the disks equal those from before the refresh |
| A corrupt holder hides a creation, and a drain of 3 of the retry's holders is proposed concurrently with the retirement | The original holders cannot tell those nodes from ones that never started. Waiting for them would block the retirement that removes them. [Other concurrent layouts are safe](layout-beside-a-retirement.md) |
| The retirement is of an earlier release, and two layouts have one number | It does not name its target, and a wrong guess would strand a confirmed key |
| Two concurrent imports give a public key 2 names | The names can have disjoint holders, so the holders of the public key's own seed would have to store a reservation |

Expected failures: `name_has_one_key_after_five_lost_disks`, `key_of_an_earlier_release_keeps_its_name_after_three_restores`, `drain_that_is_concurrent_with_a_retirement_yields_no_second_key` and `public_key_is_imported_under_one_name`.
