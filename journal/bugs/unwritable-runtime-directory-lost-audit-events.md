# A node signed on with a read-only or absent runtime directory

**Found by** a model tester.

**Symptom.** After a stall of all audit volumes and a kill, 696 of 696 signatures had no row, and `audit query` exited with 0.

**Cause.** [The earlier fix](full-runtime-directory-lost-audit-events.md) counted only `ENOSPC` as a failed spill.

**Fix.** Any error counts. The node refuses only while its log is also stalled, so the directory never affects a start, or a node whose audit volume works.

**Cost.** Without a usable runtime directory, signing survives no stall.

**A limit that did not exist.** The known issues said that the signatures between the start of a stall and its detection lose their events. That was inferred, and an attempt to show it failed.
A node [signs ahead of all logs](late-audit-log-was-bypassed.md) only with the fault `audit_stalled`, which a failed spill replaces with `audit_unavailable` in the next turn of the event loop.
A signer can still release its part in the turn in which its spill first fails. The coordinator of a signature needs a later turn, so it has a copy or refuses.
On 5 nodes under load, all audit volumes were frozen or failed, with read-only runtime directories or ones of 1 MiB, and the nodes were killed. In 8 such runs, all 9,918 returned signatures had a row.

**Tests.** `torn_line_is_skipped_and_a_failed_copy_is_repeated`. `stall_with_an_unusable_runtime_directory_loses_no_signature` and `runtime_directory_that_fails_during_a_stall_loses_no_signature` passed without a further change.
