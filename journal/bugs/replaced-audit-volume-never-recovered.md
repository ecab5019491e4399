# A node did not recover after its audit volume was replaced

**Found by** a model tester.

**Symptom.** 40 s after a new device with a copy of the log was mounted, the node still had `audit_stalled`.

**Cause.** The rule that keeps shares off an unmounted mount point refused every other device.

**Fix.** The log continues on another device if that has the open file's name. The node rewrites the file from memory.

**Tests.** `log_continues_on_another_device_only_if_that_has_a_copy`.
