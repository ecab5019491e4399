# A clock that was ahead at a start delayed an erasure by its offset (open)

**Found by** a model tester, on real processes. It was a regression of [an unreleased fix](restored-holders-erased-before-any-command.md).
The holders started with a due erasure, and with clocks that were a year ahead for 3 s. They kept the key, also after another restart.

**Cause.** The renewed receipt had that time, and nothing lowered it.

**Attempt, undone.** A process also counted the period of an open erasure on its monotonic clock. Once that count ended, it backdated later receipts of the schedule and the destruction to the start of the count.
That passed the test and the tester's script, and [erased another key early](short-period-backdated-a-longer-one.md), since all keys of a change share its receipt. A late erasure is the lesser harm.

| Option | Why not |
|---|---|
| Lower a future receipt to the present | A clock that is briefly behind would shorten the period |
| Backdate only after the longest period of all keys of the change | It should be safe, but would decode that change for each open erasure in each tick. Not built |
| Keep the monotonic count in the open erasure, and change no receipt | The most promising one. The vote, the suspension of a share and the retirement guard each read the receipts, and would all need that count. Not built |

**Effect.** The erasure waits until the corrected clocks reach the wrong time, and one period more. It needs a wrong clock on 3 holders. The key does not sign meanwhile.

**Test.** `clock_that_was_ahead_at_the_start_delays_an_erasure_by_one_period` expects the failure.
