# A key with a short period backdated the count of another key

**Found by** a model tester, on real processes. It was a regression of [an unreleased fix](clock-ahead-at-a-start-delayed-an-erasure.md).
One change destroyed keys with periods of 15 s and 70 s, and a restore lost the cancellation of the second. The holders' clocks were briefly 1 h behind, and they erased that key 26 s after the restore.

**Cause.** After the shorter period on its monotonic clock, a holder lowered the receipt of the destruction to its wall clock less that count. The receipt belongs to the change, so the other key lost the clock's whole offset.

**Fix.** The backdating is removed.

**Argument (T7).** No receipt is lowered any more, so a clock that is behind at the check only reduces a receipt's age. The removal only withholds votes.

**Cost.** A clock that is ahead at a receipt again delays the erasure by its offset.

**Test.** `clock_that_is_behind_after_a_short_period_ends_no_longer_period_of_the_same_change` failed without the fix, and so did the tester's script.
