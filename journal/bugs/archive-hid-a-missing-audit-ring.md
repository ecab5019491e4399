# An archive hid a start without the audit ring

**Found by** a model tester. The last release has the same symptom.

**Symptom.** The nodes started on copies that had only their closed files. `audit query` exited with 4. After the nodes had archived those files, it exited with 0, although 92 of 265 rows were missing.

**Cause.** The query noted a missing ring by the previous checkpoint in the same directory. After the archiving, the directory had none.

**Fix.** It then notes the directory's start, and takes the checkpoint from the directory whose compressed file ends there.

**Test.** `archive_does_not_hide_a_start_without_the_ring`.
