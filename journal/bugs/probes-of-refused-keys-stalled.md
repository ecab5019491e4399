# The probes of refused keys stalled

**Found by** a model tester. Of 5,880 refused keys, 12 became repairable, and 10 of those were still `blocked` after 60 s. It was a regression of [their suspension](refused-and-lost-keys-exceeded-the-memory.md).

**Cause.** A refused key was suspended only while the tasks exceeded the window. Older tasks that ended a round first were suspended instead of the probes, which remained tasks and kept all slots.
A tick without a free slot also reset the cursor, so probes that took longer than a tick retried only the lowest key IDs.

**Fix.** A failed probe is suspended whatever the number of tasks, and only the end of the keys resets the cursor. The other conditions of a suspension are unchanged, so a probe that no longer meets them keeps its slot while it is retried.

**Cost.** A search of at most 256 key IDs per failed round.

**Test.** `probes_retry_every_refused_key_during_a_lasting_fault`. Without the fix, it retries 1, 2 and 4 of 33 keys. It also did with the suspension of failed probes alone, which showed the second cause.
