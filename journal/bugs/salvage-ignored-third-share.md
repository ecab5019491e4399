# A salvage left out a third share in silence

**Found by** a model tester.

**Symptom.** After an older backup, a salvage ignored the prepared shares of the current version in a newer one, and 13 to 50 keys stayed
unrecoverable. On a former holder, `--replace` did nothing. Both exited with 0.

**Cause.** Any settled version on the node barred prepared ones, although an earlier salvage had supplied it. A forwarding record counted as no conflict.

**Fix.** A prepared version is accepted if the node has no settled one, as before, or the source has settled the node's highest committed version, or a higher one. Otherwise the key is
reported as a conflict, as is a forwarding record, and `--replace` takes the source's entry if that has a settled version.

**Argument (V7).** A node drops a prepared rival before it confirms a version. If the source
has the node's highest committed version or a higher one as settled, the merged entry adds only what a restore of the source's disk would give the node. So the salvage
admits no state that an old backup does not.

**Tests.** `salvage_takes_a_prepared_version_only_from_a_disk_that_is_not_older` and `forwarding_record_is_a_conflict_and_can_be_replaced`.
