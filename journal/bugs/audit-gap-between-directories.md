# `audit query` missed a gap between an archive and its live log

**Found by** a model tester.

**Symptom.** The archives are copied before the live directories, so the files that moved in between are in neither. The query lacked about
950 of 2,000 signatures and exited with 0.

**Cause.** The first file of each directory anchored a chain of its own.

**Fix.** A directory must start at sequence number 0, or at the sequence number and hash with which a file of any directory ends. The oldest
part of a log may start later only if its first checkpoint precedes `--since`.

**Cost.** With a retention, a query without `--since` exits with 4. The message names the time to pass.

**Test.** `query_reports_the_files_that_no_directory_has`.
