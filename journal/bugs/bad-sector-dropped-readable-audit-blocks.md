# One bad sector dropped readable blocks of the newest audit file

**Found by** a model tester, on ext4 over a device with one bad sector, as a regression of the [start on an unreadable file](unreadable-newest-audit-file-stopped-signing.md).

**Symptom.** The node's copy of the file had zeros in 128 blocks, with 642 lines. The original kept them, and `audit query` exited with 4.

**Cause.** The start read through the page cache, where one bad sector fails a whole folio.

**Fix.** It reads each failed block again with `O_DIRECT`. If the file system refuses that, the block counts as unreadable.

**Rejected.** `POSIX_FADV_DONTNEED` would discard the lines that only the cache has after a failed sync.

**Test.** `start_keeps_the_readable_lines_of_the_newest_file_and_its_original`, whose model of the cache fails two blocks together.
