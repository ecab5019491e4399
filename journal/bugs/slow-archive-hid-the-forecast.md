# A slow archive command kept the forecast at 9,999 days

**Found by** CI: `archive_command_that_falls_behind_does_not_extend_the_forecast` exceeded its 60 s on an idle machine, and took 48 s on a busy one.

**Cause.** The archive thread judged whether it keeps up only after a pass over all closed files, which takes as long as it is behind. The
test met this once events were written without a delay, which gave its first pass more files.

**Fix.** The thread also judges it while a command runs.

**Test.** The same test, unchanged.
