# Open: what a cluster file delivers after a restore of all disks

**Found by** a model tester, in the third pass over `cluster sync`. Each case needs a restore of all disks, and a file with changes that the nodes have lost.

1. An uncommitted replacement that accepts any key loss fences 3 running holders. `list_running_fencings` examines only committed changes.
2. A key was disabled before its schedule. Its lost cancellation is withheld without a warning, and an older file then erases the key.
3. A lost enabling ends a disabling and a schedule that were made after the restore. `exclude_early_cancellations` tests for the status `Disabled`, which a scheduled key does not have.
   So the argument in `one-check-for-every-route.md` is wrong for such a key.
4. A cancellation behind a lost rotation is not delivered or named, and an older file then erases the key.
5. An operator who stops 3 restored nodes, as the refusal advises, has them fenced under the old acceptance of key loss.

**Attempts.** Three rounds of fixes each closed the reported orders, and each opened another. Case 3 comes from the rule that keeps a cancellation from being withheld with its destruction.
The rule stays, because without it a key was erased.

**Untried ideas.** No acceptance of key loss should hold on a delayed route. An enabling should skip no sequence number if the nodes have a status record that its file lacked, which would decide 2 and 3.

Expected failures for 2 and 3 are in `undelivered::outdated::known_issues`.
