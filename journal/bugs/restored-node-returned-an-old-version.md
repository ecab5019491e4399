# A restored node returns an outdated version (open)

**Found by** a model review, by reading. It reproduces in the simulator. Until a restored node has repaired a refreshed key, its reads return the old record. The public key and the status are right.

**Cause.** The poll confirms the status by the shares of any version. Its answers carry version IDs, but no records.

**Not built.** The node could forward the read when 3 holders show a higher settled version. Failing it instead would also fail reads and listings that merely overlap a refresh.

Expected failure: `mixed_backups::known_issues::read_at_a_restored_node_returns_no_outdated_version`.
