# Failures of the catalog's files lost intact rows, or went unnoticed

**Found by** a model review of the design, by reading.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| One damaged block or one `EIO` removed a 64th of all rows, with the recent ones in memory | Any damage replaced the shard with an empty one. An `EIO` from writing the new file counted too | The shard keeps each block that a second read verifies, and its recent rows. A footer is read twice. A write error is no damage | `damaged_block_loses_no_other_block_and_no_recent_row`. No test injects an `EIO` |
| After a failed read, or a failed write at the start of a scan, a node did not write its own rows again | Each job had to report its own failures, and only two did | The runner of all jobs observes every operation, and any failure causes a scan | `holders_write_a_row_again_after_a_failed_read` |
| Any panic of the catalog's thread left its job unanswered, and a later job aborted the node with a misleading message | The panic hook exempted the whole thread, for the import of a damaged redb file | It exempts only that import | `only_a_panic_of_the_redb_import_is_recoverable` tests the hook's condition, not the abort |
