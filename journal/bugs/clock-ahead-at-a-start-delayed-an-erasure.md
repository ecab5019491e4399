# A clock that was ahead at a start delayed an erasure by its offset

**Found by** a model tester, on real processes. It was a regression of [an unreleased fix](restored-holders-erased-before-any-command.md).
The holders started with a due erasure, and with clocks that were a year ahead for 3 s. They kept the key, also after another restart.

**Cause.** The renewed receipt had that time, and nothing lowered it.

**Fix.** A process also counts the period of an open erasure on its monotonic clock. Once that count ends, it backdates later receipts of the schedule and the destruction to the start of the count.

**Argument.** The count begins when the serving node examines the destruction, so it has then known of the destruction and its schedule for the whole period, which is all that T7 requires.
With a right clock, the receipts precede the count and stay unchanged.

**Rejected.** Lowering a future receipt to the present. A clock that is briefly behind would then shorten the period.

**Limit.** After a wrong receipt, 3 holders must each run for one period without a restart.

**Test.** `clock_that_was_ahead_at_the_start_delays_an_erasure_by_one_period` failed without the fix, and so did the tester's script.
