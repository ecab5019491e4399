# `cluster sync` reported a disabling that the operators had ended

**Found by** a model tester, as a regression of [this check](sync-hid-an-outranked-restriction.md). A key was disabled, and then disabled again and enabled from a clock
that was 20 s behind. `cluster sync` exited with 1.

**Cause.** The first disabling had the latest time, and only an enabling or a schedule counted as its successor.

**Fix.** A repeated restriction counts too, and the check follows the successors to the last one. Treating a repetition as an end would hide two outranked disablings.

**What stays open.** Records do not name their predecessors, so two pairs of histories have the same sequence numbers, and with a slow clock the same times:

| Needs a report | Needs none | Expected failure |
|---|---|---|
| A schedule, its cancellation, and then a disabling from an outdated file | The same disabling first | `outranked_disabling_from_a_slow_clock_is_found` |
| A disabling, an enabling, and then a disabling from an outdated file | Both disablings first | `enabling_from_a_slow_clock_ends_concurrent_disablings` |

**Test.** `repeated_disabling_from_a_slow_clock_is_the_last_one_until_its_end`.
