# A slow clock made `cluster sync` report a disabling that had ended

**Found by** a model tester, as a regression of 2802eb4.

**Symptom.** A key was disabled. A machine whose clock was 20 s behind then scheduled its destruction and enabled it. `cluster sync` exited with 1, and asked for the disabling to be repeated.

**Cause.** The [check](sync-hid-an-outranked-restriction.md) recognized a successor only at the next sequence number, but a schedule adds `SCHEDULE_STEP`.

**Fix.** It expects the step of the successor's kind. [A further history](sync-reported-an-ended-disabling.md) needed another fix.

**Test.** `successor_from_a_slow_clock_ends_a_disabling`.
