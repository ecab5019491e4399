# A partial audit file replaced the complete one

**Found by** a model tester.

**Symptom.** A backup is unpacked over the data directory. It has a partial `audit-N.jsonl`, whose complete `.zst` form is still there. The
next start lost 79 to 119 `signed` events for good.

**Cause.** `AuditFile::compress` took any plain form for an unfinished compression, and archiving deleted both forms after passing on one.

**Fix.** A form is removed only if the other starts with it and is synced. Of two different forms, one moves to a subdirectory. Archiving
deletes only what the command received.

**Cost.** A file with two forms is read into memory for the comparison.

**Tests.** `partial_plain_form_neither_hides_nor_replaces_the_compressed_one` and `compression_keeps_both_of_two_different_forms`.
