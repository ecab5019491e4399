# A repeated batch of equal withdrawals times out after a kill

**Open.** A model tester predicted it from the code, and its script showed it once on real processes. No fix was tried.

**Symptom.** The gateway is killed during a batch of 16 equal withdrawals. Three repetitions with a timeout of 10 s all time out. Each withdrawal is paid once.

**Cause, from reading.** f1f69cab waits up to 1 s for another gateway's report of each equal row, under the account's lock. The caller's disconnect drops the pending reports, so the next repetition starts over.

**Proposed fix.** Wait for a row only within 1 s of its first import.
