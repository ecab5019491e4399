# A node signed on with a read-only or absent runtime directory

**Found by** a model tester.

**Symptom.** After a stall of all audit volumes and a kill, 696 of 696 signatures had no row, and `audit query` exited with 0.

**Cause.** [The earlier fix](full-runtime-directory-lost-audit-events.md) counted only `ENOSPC` as a failed spill.

**Fix.** Any error counts. The node refuses only while its log is also stalled, so the directory never affects a start, or a node whose audit volume works.

**Cost.** Without a usable runtime directory, signing survives no stall.

**Limit.** The outputs that leave between the start of a stall and its detection have no copy.

**Tests.** `torn_line_is_skipped_and_a_failed_copy_is_repeated`.
