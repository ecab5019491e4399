# A restart after a failed sync left a hole in the audit log

**Found by** a model tester.

**Symptom.** A thin pool was exhausted, the nodes restarted, and the volumes were mounted again later. Of 2,863 returned signatures, 27 were in fewer than 3 logs, and no log verified.

**Cause.** Linux marks pages clean after a failed writeback. A start read them, counted them as synced, skipped the ring's events that they had, and replaced the ring.

**Fix.** A start counts no byte of the open file as written or synced. Its first write repeats the whole file in place, and the ring and the spill files stay until the sync after it.

**Cost.** Each start writes up to 16 MiB. A copy-on-write file system needs that much free space.

**Rejected.** Dropping the cache and reading the device shows the hole, but discards the only copy that continues the hash chain.

**Limit.** If the cache is lost before the restart and the device has a hole before later lines, the ring and the spill files restore the events, but `audit verify` reports the damaged line.

**Tests.** `start_writes_the_lines_of_the_open_file_again` and `returned_signature_survives_each_failing_operation_with_a_thread`.
