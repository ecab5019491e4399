# The simulator missed a status between a rotation and its adoptions

**Found by** seed 194016471 at c59fdaa8 (S7): a signing request got `key_disabled`.

**Cause.** A fault of the check. A late rotation omitted a scheduled destruction and its cancellation. By T6 a node keeps what the schedule forbids, and accepts nothing that
the cancellation grants, so the key was disabled and the open request ended correctly. The simulator adopts the omitted changes in the same task,
and the checker reads the nodes' states only after a task, so it never saw that status.

**Fix.** The checker also reads the statuses between the rotation and the adoptions. `key_disabled` still needs a node on which the key was not enabled during the request.

**Test.** `omitted_schedule_may_end_an_open_signing_request`, which fails with S7 without the fix.
