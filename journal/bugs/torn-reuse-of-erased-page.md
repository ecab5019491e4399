# A power loss that destroyed no sector left permanent damage

**Found by** a model tester, after [the fix of torn erasures](torn-erasure-was-retained.md).

**Symptom.** After 3 power losses during refreshes, 3 or 4 of 5 nodes retained damage and unerased shares, and the cluster was not healthy.

**Cause.** A batch reused pages whose erasure was not synced, so the tail of an old record could follow a new record. A large batch also wrote to
new pages that were still zeros. Neither result can be told from a record with a damaged header.

**Fix.** Records are written only over durably free blocks. A batch withholds the pages of the pending erasures, and syncs the growth of the file
first. On a full disk it syncs the erasures instead.

**Cost.** The file can be larger by one batch. Each growth costs a sync, and a rebuild writes each block twice, so
`large_batch_writes_each_block_once_and_syncs_once` was replaced.

**Tests.** `power_loss_at_every_operation_of_successive_batches_leaves_no_damage` and `full_disk_reuses_the_pages_that_the_previous_batch_has_erased`.
