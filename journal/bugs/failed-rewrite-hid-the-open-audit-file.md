# A failed rewrite and a restart dropped the open audit file

**Found by** a model tester.

**Symptom.** Another process touched the file on a full volume. After a restart the log began again at sequence number 0, without an alarm.

**Cause.** The file was renamed before its copy was written, and the alarm followed only a success.

**Fix.** The copy is synced first. The changed file then gets its second name as a hard link, and the copy replaces it. The alarm is raised once, at the detection.

**Tests.** `failed_rewrite_is_reported_once_and_leaves_the_file_in_the_log`.
