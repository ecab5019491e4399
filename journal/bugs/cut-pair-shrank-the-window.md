# The timeouts of one key made other keys late

A model tester found this regression of 413a09b. One key had 2 holders down and a cut between its other two signers.

**Cause.** Its timeouts shrank the coordinator's window to one slot, which each of its requests then kept for 1 s.

**Fix.** Timeouts alone limit only the open attempts per pair, which lets slow signers finish one. The window follows once a late success, job or response shows a queue.

**Test.** `isolation::timeouts_of_a_cut_pair_delay_no_other_key`.

Saturated signers, and a late signature beside the cut, needed [a second window](slow-pair-delayed-other-keys.md).
