# A waiting `restore enable` proposal ignored the disabling of a held duplicate

**Found by** a model review of [an earlier fix](waiting-enabling-ignored-a-duplicate.md). A second restore held the duplicate when the proposal was written.
After `key disable` for the duplicate, the submission still enabled the restored key.

**Cause.** The proposal repeated only the status of enabled duplicates.

**Fix.** It also repeats a hold, with the same sequence number, and the submission checks that this is still the newest record.
In a change that enables a key, such a copy is no disabling, so the other plan can still enable the duplicate. No other command mixes both statuses.

**Cost.** The enabling of the duplicate also outdates the proposal. An earlier `keymend` command takes the copy for a disabling, and leaves the duplicate disabled.

**Test.** `waiting_enabling_keeps_the_hold_of_a_duplicate_and_is_refused_after_its_disabling`.
