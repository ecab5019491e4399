# `cluster sync` reported success for a restriction that had lost

**Found by** two model testers.

**Symptom.** A client was revoked, or a key disabled, offline or through one outdated node. The other nodes had an earlier restriction and its end, which ranked higher.
`cluster sync` printed "Stored by all 7 nodes" and exited with 0, and the key signed.

**Cause.** Only the submitting command checked the effect, against the nodes that it reached.

**Fix.** `cluster sync` fails while the last submitted change of a client or a key is a restriction that is not in force. Repeating the restriction ends that.

The order comes from the submitters' clocks. A record that can only follow the restriction ends it whatever its time. My first version took any record with the next sequence number
for that successor, and no other. A model tester showed both errors: an unrelated revocation hid the loss, and a schedule from a slow clock caused a false report.
[Two histories](sync-reported-an-ended-disabling.md) still depend on the clocks.

Sequence numbers from the clock would let the restriction win instead. But a disabling would then [outrank a destruction](disablings-outranked-a-destruction.md) again.

**Tests.** `sync_reports_a_revocation_that_an_earlier_enrollment_outranks` and `sync_reports_an_offline_disabling_that_a_cancelled_schedule_outranks`.
