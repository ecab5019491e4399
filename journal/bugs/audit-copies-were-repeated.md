# Audit copies were repeated beside slow volumes

**Found** in an earlier measurement of long messages beside a slow audit volume: 174 MB of peer traffic instead of 8.

**Cause.** A signer sent each unanswered copy again every 250 ms, with the whole request. A holder answers only after its sync, so a slow volume looked like a loss.

**Fix.** A new link gets the copy within 250 ms, as before. The same link gets it again at the ages of 1 s, 2 s, 4 s and so on, since it loses a frame only if its queue is full.
That leaves two repetitions before the stall timeout of 3 s instead of eleven. The measurement was not repeated.

**Tests.** `slow_volumes_cause_no_retransmission_of_audit_copies` counted 3 transmissions with the old interval. `audit_copy_that_is_lost_twice_is_logged_before_the_stall_timeout` guards the repetition.
