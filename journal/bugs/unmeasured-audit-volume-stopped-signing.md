# An audit volume that could not be measured stopped all signing

**Found by** a model tester.

**Symptom.** After an unmount, the quota refused 30 of 30 requests, while the status said "signs".

**Cause.** A failed `statvfs` counted as 0 free bytes.

**Fix.** The last measurement stays. The log fails meanwhile, so the node has `audit_stalled`.

**Tests.** `volume_that_cannot_be_measured_keeps_its_quota`.
