# A restarted node raised no alarm for a new recovery set

**Found by** model testers (`backup/9`, and a lead). A node that was down during the approval exported without the alarm. A restart just after the alarm removed it from the status and the metrics.

**Cause.** Only a serving node raised it, so that replacements do not repeat it. A restarted node learns the set while it merges, or from its cluster file. Alarms are counted per process.

**Fix.** A node that was approved at its start raises it in any state. A start with a stored state raises it if only the cluster file has the set, or if the set was submitted within 10 minutes.

**Cost.** A restart within those 10 minutes logs the alarm again. The submitter chooses that time, which can only suppress the repetition.

**Test.** `restarted_nodes_raise_the_alarm_for_a_new_recovery_set`.
