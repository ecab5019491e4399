# A clock that was briefly ahead reset the daily limits

**Found by** a model tester with libfaketime: a start, or one denied request, at 25 hours ahead made the limit available again after the correction.

**Cause.** The windows only moved forward, and old rows were deleted by the wall clock alone.

**Fix.** When the clock steps back, the windows load the earlier rows again. Each row has the ledger's total running time, and is deleted only 25 hours of that later. A repetition is checked against the limits too,
or a transaction that was counted under the wrong clock would be signed after the correction.

A request under the wrong clock can still be co-signed. Its expiry fits that clock, so nodes with a right one accept it only when that time has come, and its amount is dated to it.

A clock that was behind had the opposite fault: its co-signature had expired, and the repetition after the correction used an amount that was about to leave the window. A repetition now moves its amount to the present.

**Options.** Windows on the monotonic clock do not survive a restart. Refusing to start after a jump cannot tell it from a long stop.

**Test.** `clock_that_was_ahead_lowers_no_sum`, with the mutations `forget-amounts-after-a-clock-step` and `delete-rows-by-the-clock-alone`, and `clock_that_was_behind_shortens_no_amount`.
