# A kill during a rotation and a power loss broke the hash chain

**Found by** a model tester.

**Symptom.** `audit verify` reported a malformed line in the closed file.

**Cause.** The next process synced only the newest file.

**Fix.** A start rewrites and syncs the uncompressed files among the 16 newest closed ones, oldest first. A sync alone would miss the pages of an earlier failed one.

**Tests.** `start_writes_the_closed_plain_files_again`.
