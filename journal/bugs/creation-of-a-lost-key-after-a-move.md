# After a layout change, the creation request of a lost key was retryable forever

A model tester replaced 3 disks, added 4 nodes and repeated 20 creations. 16 got `unavailable` from every node, while signing gave `key_unrecoverable`.

**Cause.** A creation was forwarded only within the newest layout, but a lost key never moves.

**Fix.** Once the newest holders have declined, the entry node asks those of the older active layouts. They deal nothing, and only report the loss.

**Test.** `creation_request_of_a_lost_key_is_final_after_a_layout_change`.
