# A node that had lost its share file vouched that keys did not exist

**Found by** a model tester. Four nodes restarted without `shares` while the fifth was down. `key list` exited with 0 and had none of 20 keys,
reads got `key_not_found`, and `node approve` would have fenced the last holder.

**Cause.** Listings, denials and the fencing guard took incarnation 1 for a store that has seen every dealing. A replacement likewise kept `inventory-complete` after losing its file.

**Fix.** A node that has run before, and finds its share file missing, empty or partly unreadable, writes `store-lost` and removes `inventory-complete`. It then counts as a replacement
in all these rules, and says so in its status. The marker outlasts the next restart, which finds a valid, empty file.

An empty store alone would not do as the sign: a new cluster with one node down could then list nothing.

A model review found two gaps in the first version. `node salvage` and `node erase-damage` also create the file, so the check is now where all three load it. One readable record hid
the loss of the others, so any damage now counts (`nodes_with_a_damaged_record_deny_no_key_of_a_silent_node`).

**Limit.** A directory from an old backup still looks intact. [A later fix](truncated-share-file-counted-as-whole.md) covers truncated files.

**Test.** `nodes_that_lost_their_share_files_deny_no_key_of_a_silent_node`.
