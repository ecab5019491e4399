# With 2 holders down and slow signers, nothing was signed

A model tester found this regression of d59b64a. The coordinator had spare CPU, and both other signers had little.

**Cause.** A timeout shrank the window only if the coordinator had measured congestion. An attempt that waits for a refill yields no such measurement.

**Fix.** Every timeout of a request with a slot or an open attempt counts. The condition had protected batches during a cut between two zones, whose
requests [no longer time out](stalls-exhausted-the-hedge-budget.md). A key without any working pair [still does](cut-pair-shrank-the-window.md). An idle coordinator forgets the small window after 4 s.

**Test.** `saturation::keeps_signing_when_only_the_signers_lack_cpu`. In 20 simulated seconds, signers with 40 and 80 ms per job signed 0 and 0 before, and 136 and 66 after.
