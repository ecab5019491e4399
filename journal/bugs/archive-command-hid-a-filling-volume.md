# An archive command could hide a filling audit volume, or stop the compression

**Found by** a model tester, as two leads.

**Symptom.** A command that copies to a spool directory on the audit volume left 9,999 remaining days until the volume was full. Beside a hanging command, a flood took about 70% of the free space instead of half.

**Cause.** A successful command counted as freeing space. One thread compresses and runs the command, while the quota counts compressed bytes.

**Fix.** Beside a working command, the forecast uses the lower of the log's growth and the whole volume's, without the files in transit. The thread compresses each newly closed file while it waits for the command.

**Rejected.** Comparing the free space before and after each command mistakes any other writer for a spool, and a spool that an uploader drains for a leak.

**Tests.** `archive_command_that_frees_no_space_does_not_extend_the_forecast` and `files_are_compressed_while_the_archive_command_hangs`.
