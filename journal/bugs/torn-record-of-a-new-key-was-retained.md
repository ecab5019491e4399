# A torn record of a key that never settled was retained forever

**Found by** a model tester. After 5 power losses during creations with long names, every node retained damage and the cluster stayed unhealthy. No client had seen those keys.

**Cause.** Only the header's sector was durable. A damaged record is erased once its key is recovered, which never happens for such a key.

**Attempt, undone.** 6e42d8a erased each record with a free block, as one that was never acknowledged. A model tester let 3 holders misread the second block of
confirmed records as free, and 20 of 20 keys were lost. A safe fix must first learn from the other holders that the key never settled.

**Test.** `torn_record_of_a_new_key_leaves_no_damage`, an expected failure.
