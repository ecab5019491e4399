# A node signed on after its runtime directory was full

**Found by** a model tester, as a lead: a full backlog spilled over 70 MB, and a container's `/dev/shm` has 64 MB.

**Symptom.** During a stall of the audit volumes, a kill lost the events of all signatures since that directory was full.

**Cause.** A failed spill only wrote an error.

**Fix.** It counts as a full backlog: the node has `audit_unavailable` until the log or the directory takes the events.

**Cost.** With a small runtime directory, signing survives a shorter stall.

**Limit.** The outputs that already wait when the spill fails still leave.

**Tests.** `queue_is_full_while_the_directory_has_no_space_for_an_unsynced_batch`.
