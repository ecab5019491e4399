# Refused and lost keys exceeded the sizing rule

**Found by** a model tester. A replacement had 794 MB instead of 513 MB beside a cut link between two helpers, and its retries took 60% of a core. A full volume did the same.
After the loss of 3 of 6 disks, it had 705 MB instead of 453 MB.

**Cause.** Only a key that waited for a silent holder was [suspended](blocked-keys-exceeded-the-memory.md). Every other kept a task of 4.5 KB, much of it in B-tree nodes with room for 11 entries and 1 to 4 in use.

**Fix.**

- A task keeps its views and records in sorted vectors (`litemap`). In the simulator, a lost key fell from 4,074 to about 2,600 bytes.
- Beyond one window of tasks, a key that a helper or the store has refused is suspended too. No event shows the end of those faults, so 256 such keys are retried per second, and one success resumes them all.

**Argument (P6).** A suspended key keeps its state and reason, so no report or guard changes. The probes visit every suspended key in turn.

**Result,** one run each of the tester's scripts with a build of the test profile. Beside the cut link, the peak was 453 MB. With 20,000 refused keys, the probes took about 20% of a core.
After 3 lost disks it was 492 MB. That is within the script's tolerance of 10%, but **above the rule's 453 MB**, so the rule now names lost keys.

**Cost.** If a fault ends for only a few of 100,000 refused keys, and no link changes, their repair can start up to 7 minutes later.

**Not changed.** A lost key keeps its task, because listings, restores and salvages read its certificate. It needs about twice the memory of a share.

**Tests.** `refused_keys_wait_without_tasks_and_resume_together` and `unrecoverable_key_needs_less_than_three_kib`. `unrecoverable_key_needs_no_more_memory_than_a_share` expects the remaining failure.
