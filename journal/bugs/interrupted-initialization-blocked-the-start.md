# After an interrupted first start, the unit never initialized its volume

**Found by** a model tester, who killed `node run --init-blank-volume` before it renamed `identity.tmp`. Every later start exited with "is not initialized".

**Cause.** The command and the store each had a list of entries that leave a directory blank, and only the store's had that file.

**Fix.** The command calls `DataDirectory::has_data`, which uses the store's list.

Test: `handover::service_initializes_only_the_empty_root_of_a_volume`.
