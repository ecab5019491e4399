# A pause of 0.3 s failed hundreds of batch items

A model tester paused one of the only 3 holders. Up to 2,134 of 4,096 items were `unavailable` after no attempt, 1.7 s after it had resumed.

**Cause.** A request that waits for silent holders releases its slot, so the whole batch left the queue, and every item's timeout of 2 s began.

**Fix.** If the holders return and no slot is free, a batch item without an attempt returns to the queue, whose limits then apply.

**Test.** `overload::long_batch_survives_a_short_pause_of_a_needed_signer`.
