# Restored holders erased a cancelled key before any command could run (partly open)

**Found by** model testers, on real processes. The backups had a key's destruction, which a stopped holder delayed, and the restore lost its cancellation.
The holders erased the key within seconds of their start, and `cluster sync` needs running nodes.

**Cause.** A holder [counted the period again](start-with-an-older-file-erased-a-key.md) only for a destruction that its disk lacked.

**Fix.** A holder that starts with an entry whose erasure is due counts the period again, for at least 10 s. It replaces the destruction's receipt of 0 with the time, in the existing record.
It does so in its first scan of the key statuses, and votes only after that scan.

**Argument.** A restore starts every process, and a certificate needs 3 votes, each with the voter's own count. The change only withholds votes, so nothing is erased that was kept before.
A receipt other than 0 is never raised, so restarts delay an erasure by at most one period from each holder's first, after the fix for [a retirement](retirement-after-the-votes-prevented-an-erasure.md), unless [their clocks are ahead](clock-ahead-at-a-start-delayed-an-erasure.md). Up to 2 restarted holders erase by the others' certificate.
A holder that has erased the key keeps its count, unless the same change destroys a key of which it has no certificate. So it usually still gives the further votes that a restored former holder needs; otherwise that one waits for a period.

**A move ended the period.** At first only nodes with an entry renewed their receipt. A model tester drained and retired 3 restored holders, and the new holders voted with their old counts, 8 s after the restore.
Now each node that lacks the key's certificate renews it too, which again only withholds votes, and writes one record for each earlier destruction, once. `renewed_period_outlasts_the_retirement_of_three_holders` failed without that.

**Failed first.** Replacing the receipt also while the count was running. `holders_count_the_period_of_a_late_schedule_across_restarts` failed, since a restart then prolonged that count.

**Cost.** If 3 holders restart while an erasure waits, for example for a dead holder, the erasure is one period later: by default 30 days. That was already so before `finalize-upgrade`.

**Open.** Without a synchronization the key is still erased after that period. It is earlier if the backups have a running count, a late receipt or an erasure certificate, or if 3 holders run 0.2.0-alpha.4.
It is also earlier if the clocks at the start precede the end of the period and are then corrected, since the count then seems to be running. The failed attempt above covers that case.
`clock_that_was_behind_at_the_start_ends_no_renewed_period` expects the failure.
No rule closes the erasure after that period. Take two runs with the same disks and the same files on the nodes: in one an operator's file has a cancellation, and in the other none exists. The nodes see the same bytes until somebody uses that file, and the second run must erase.

**Tests.** `pending_erasure_waits_for_another_period_after_a_restart_of_three_holders` failed without the fix. The expected failures `withheld_cancellation_on_erased_holders_protects_three_restored_shares` and `start_with_an_older_file_erases_no_cancelled_key` wait for the period.
