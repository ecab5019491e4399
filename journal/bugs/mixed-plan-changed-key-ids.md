# A plan with a lost key gave its new keys IDs that no later plan found

**Found by** a model tester. After a loss of all disks, the same manifest gave 3 of 3 such keys other IDs.

**Cause.** The plan computed its IDs and then added a layout, which later plans took for that of the first import.

**Fix.** An import whose change adds a layout counts with the layout before it.

**Test.** `keys_keep_their_ids_if_their_first_import_added_a_layout`.
