# A new `audit.directory` dropped the spilled events

**Found by** a model tester.

**Symptom.** After a move of the log to a new volume, 200 of 200 returned signatures had no row.

**Cause.** The names of the spill files had only a hash of the directory's path.

**Fix.** A name also ends with the cluster ID and the node ID, and a start reads the files that match either part. The prefix stays, so 0.2.0-alpha.4 reads the files after a rollback.

**Tests.** `files_belong_to_the_node_whatever_its_audit_directory`.
