# A waiting `restore enable` proposal ignored the disabling of a duplicate

**Found by** a model review. Another key with the restored public key was disabled between the proposal and its submission, which still enabled the restored key.

**Cause.** Only the plan file names the duplicates, and `proposal submit` does not read it.

**Fix.** The proposal repeats the status of each enabled duplicate. Any later status of that key outdates it, and a new `restore enable` checks the plan again.
The repeated record adds 1 to the sequence number, so it outranks no disabling. [A held duplicate](waiting-enabling-ignored-a-held-duplicate.md) needed its own fix.

**Cost.** The submission outdates a waiting proposal that disables the duplicate, which then exits with 1 and needs new approvals.

**What stays open.** No record can repeat the absence of a freeze or a policy, so those need the duplicates in the proposal file, which changes its format.
They do apply to the duplicate, as if they had followed the submission. The expected failure is `waiting_enabling_is_refused_after_the_freeze_of_a_duplicate`.

**Test.** `waiting_enabling_is_refused_after_the_disabling_of_a_duplicate`.
