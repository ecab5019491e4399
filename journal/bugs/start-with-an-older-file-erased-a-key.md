# Restored nodes that started with an older cluster file erased a cancelled key

**Found** while writing [the rule for lost changes](../lost-changes.md), which covers only commands. Five real nodes showed it.

The backups had a schedule whose period had ended. The key was destroyed while a holder was stopped, and then enabled. All disks were restored, and the nodes started with the file from between those two commands.
Ten seconds later, `cluster sync` with the newest file exited with 0, and no node had a share.

**Cause.** A node takes all of its own cluster file, and its restored receipt of the schedule said that the period was over.

**First fix.** A node that took a destruction from its file at its start forgot that receipt. A model tester then lost the key with one blank replacement that started with the file, and with a rolling restart:
the other holders took the destruction from that peer, and kept their counts. A crash between the two writes of the stored state also restored the forgotten receipt.

**Fix.** Each holder decides for itself, whatever the source. If its process started after the submission of a destruction that it lacked, it counts the period from its receipt of the destruction, and at least 10 s.
No receipt is deleted, and a missing one counts nothing. This only withholds votes, so nothing is erased that was kept before.

Refusing the destruction was the other option. The node would then lack all later entries, and could trust retired operators.

**Cost.** The erasure is one period later if 3 holders of the key get its destruction that way. [The limits](../lost-changes.md#what-no-rule-can-do) are those of the clocks.

**Tests.** `destruction_from_before_a_restart_waits_for_another_period`, and `destruction_of_the_cluster_file_restarts_the_waiting_period` for the crash.
