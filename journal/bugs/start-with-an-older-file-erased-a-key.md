# Restored nodes that started with an older cluster file erased a cancelled key

**Found** while writing [the rule for lost changes](../lost-changes.md), which covers only commands. Five real nodes showed it.

The backups had a schedule whose period had ended. The key was destroyed while a holder was stopped, and then enabled. All disks were restored, and the nodes started with the file from between those two commands.
Ten seconds later, `cluster sync` with the newest file exited with 0, and no node had a share.

**Cause.** A node takes all of its own cluster file, and its restored receipt of the schedule said that the period was over.

**Fix.** A node that takes a winning destruction from its file at its start forgets that receipt, and so counts the period again. The newer file then has a whole period to arrive.
This only withholds votes, so nothing is erased that was kept before.

Refusing the destruction was the other option. The node would then lack all later entries, and could trust retired operators.

**Cost.** The erasure is one period later if 3 holders of the key get its destruction that way. Other keys of the same schedule wait too.

**Limits.** The other holders take the destruction from their peers, and keep their counts. So the guard needs 3 holders that start with that file, as when all do. A running node that rereads its file keeps its count too.

**Test.** `destruction_of_the_cluster_file_restarts_the_waiting_period`. On the five real nodes, the key now signs after the same steps.
