# A repeated batch of equal withdrawals timed out after a kill

**Found by** a model tester, as a regression of [the wait for another gateway's report](shared-history-refused-equal-withdrawals.md).

**Symptom.** The gateway was killed during a batch of 16 equal withdrawals. Three repetitions with a timeout of 10 s all timed out. Each withdrawal was paid once.

**Cause.** Each call waited 1 s for the report of its equal row, under the account's lock. The caller's disconnect dropped the pending reports, so the next repetition started over.

**Fix.** The wait ends 1 s after the arrival of the HTTP request, so the calls of a batch, and concurrent requests, share it. Each call still reads its row once.
The wait exists for a response that the caller has already received. That response precedes the request, so its report still has at least 1 s.

**Rejected,** from reading: a wait of 1 s from the row's first import. Each call imports only its own row, so a batch would wait as long as before.
And a row that was imported while the other gateway's call was open would get no wait.

**Cost.** None. Sequential requests still wait 1 s each, and each gets its answer.

**Test.** `test_repeated_batch_waits_once_for_its_missing_reports`. Without the fix, its 30 calls took 33.8 s.
