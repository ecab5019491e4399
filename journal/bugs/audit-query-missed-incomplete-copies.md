# `audit query` exited with 0 for copies without their rings or ends

**Found by** a model tester.

**Symptom.** Without the rings of crashed nodes, 2 of 330 rows were missing. With every log also cut in half, 167 were. The exit code was 0.

**Cause.** A hash chain does not show its end, and only a peer's log showed a later checkpoint.

**Fix.** From directory format 6, each checkpoint has `is_final`, which is true only at a stop. At any other time the directory has `.ring`: a start creates an empty one, and a new ring replaces the old one by a rename.
So a log lacks its end if it has neither a final checkpoint nor a ring, or if the ring shows a synced event that is later than all its lines. Three such logs give exit code 4 and a time for `--until`.

**Rejected.** A `stopped` event with a check of the cluster version would report the intact logs of incarnations that an earlier release ran.

A start on such a copy [records the missing ring](start-hid-a-missing-audit-ring.md).

**Limits.** Copies that equal what the directories once were cannot be told from copies of that time, as when all logs of a cell are restored to one instant. Only a record outside the cell could show it.
That includes a log that is cut at an earlier stop, or beside a ring without a synced record. The mark detects accidents: whoever edits a copy can also add a ring.

**Tests.** `query_reports_three_copies_without_their_rings_or_ends`.
