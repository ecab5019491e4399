# A node signed on after its runtime directory was full

**Found by** a model tester, as a lead: a full backlog spilled over 70 MB, and a container's `/dev/shm` has 64 MB.

**Symptom.** During a stall of the audit volumes, a kill lost the events of all signatures since that directory was full. With frozen volumes and a directory of 1 MiB, 1,769 of 3,299 signatures had no row, and `audit query` exited with 0.

**Cause.** A failed spill only wrote an error.

**Fix.** It counts as a full backlog: the node has `audit_unavailable` until the log or the directory takes the events. In the same run it then refused after 1,270 signatures, and all had a row.

That covered only `ENOSPC` at first; [any error counts now](unwritable-runtime-directory-lost-audit-events.md).

**Cost.** With a small runtime directory, signing survives a shorter stall.

**Tests.** `queue_is_full_while_the_directory_has_no_space_for_an_unsynced_batch`.
