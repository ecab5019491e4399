# A cluster file erased, enabled and fenced after a restore of all disks

**Found by** a model tester, in the third pass over `cluster sync`. Each case needs a restore of all disks, and a file with changes that the nodes have lost.

1. An uncommitted replacement that accepts any key loss fenced 3 running holders.
2. A key was disabled before its schedule. Its lost cancellation was withheld without a warning, and an older file then erased the key.
3. A lost enabling ended a disabling and a schedule that were made after the restore.
4. A cancellation behind a lost rotation was not delivered, and an older file then erased the key.
5. An operator who stopped 3 restored nodes, as the refusal advised, had them fenced under the old acceptance of key loss.
6. An expired policy was withheld with the replacement that followed it, and a cancellation with another key's outdated record.

The model test then found three more. After a rotation that followed the restore, a lost replacement fenced a running node without any check. An older file erased a cancelled key whenever it was synchronized first, with exit code 0. And a lost grant ended a later narrowing that had the sequence number of its own predecessor.

**Cause.** `cluster sync` took an old approval for consent to an irreversible effect, and equal sequence numbers for equal histories.
Three rounds of fixes tried to deliver the cancellation before any older file could deliver the destruction. Each closed the reported orders, and case 3 came from the last one.

**Fix.** [One rule](../lost-changes.md) on the effect of a delayed change.

**Tests.** `restore_model::lost_changes_match_the_model_in_any_order`, and on real nodes the tests of `undelivered::outdated`, four of which were expected failures.
