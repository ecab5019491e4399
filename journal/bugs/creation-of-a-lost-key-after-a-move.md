# After a layout change, the creation request of a lost key was retryable forever

A model tester replaced 3 disks, added 4 nodes and repeated 20 creations. 16 got `unavailable` from every node, while signing gave `key_unrecoverable`.

**Cause.** A creation was forwarded only within the newest layout, but a lost key never moves.

**Fix.** Once the newest holders have declined, the entry node asks those of the older active layouts. They deal nothing, and only report the loss.

**Test.** `creation_request_of_a_lost_key_is_final_after_a_layout_change`.

## With a status record

**Found by** a model tester, as a lead. If the lost key had ever been disabled and enabled, the request was still `unavailable`.

**Cause.** The status reserves the seed. A new holder therefore began the dealing, and refused it with a retryable error, which ends the search.

**Fix.** A node that knows the key only by its status, and is not its holder in every active layout, declines to coordinate.

**Test.** `creation_request_of_a_lost_key_with_a_status_is_final_after_a_layout_change`.
