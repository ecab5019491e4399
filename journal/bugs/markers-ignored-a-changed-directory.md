# The inventory markers ignored an unmounted or removed data directory

**Found by** `nothing_is_written_to_another_device`, once its node counted as having lost its store, and by a model review of the other marker.

**Symptom.** After an unmount, `inventory-complete` was created in the empty mount point. A node that wrote its removed directory again omitted
`store-lost`, so after a restart it vouched for keys that it had never seen.

**Cause.** Rule D2 covered only the files that have content.

**Fix.** The first marker is created only on the device of the start. The second is written again before the share file. There is no cost.

**Tests.** That test, and `removed_directory_is_written_again_with_its_recorded_loss`.
