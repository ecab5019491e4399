# A torn record of a key that never settled was retained forever

**Found by** a model tester. After 5 power losses during creations with long names, every node retained damage and the cluster stayed unhealthy. No client had seen those keys.

**Cause.** Only the header's sector was durable. A damaged record is erased once its key is recovered, which never happens for such a key.

**Fix.** A record with a free block was never acknowledged, or was being erased, so it needs no replacement. A misread length can also include free blocks. Such a record
is still retained, because it ends before them: at another header, with padding, or where it authenticates.

**Cost.** A device that returns the earlier content of any block of a record, in two reads, now loses that record. Before, that held only for the first block.

**Tests.** `power_loss_while_new_and_long_records_are_written_or_erased_leaves_no_damage` and `record_with_a_misread_length_is_retained`.
