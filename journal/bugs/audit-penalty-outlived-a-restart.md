# A signer skipped a restarted holder's audit log for 30 s

**Found by** a model tester.

**Symptom.** 3 audit volumes had failed, and the other 2 nodes hung during one request and were restarted. The next signature preceded both working logs, and a power loss left it in none.

**Cause.** A holder that lets a copy time out is not waited for until it answers. The restart lost the copy, so it had nothing to answer.

**Fix.** A new connection ends the penalty. A holder that keeps its link still has the copy, and answers it.

**Argument.** A corrupt holder gains nothing by reconnecting: any `AuditCopyAck` already ends its penalty. Either way it can delay a request by 3 s while the signer's own log is stalled, but not fail it.
Probing the holder with further copies would have the same limit, and needs a timer.

**Test.** `signer_waits_again_for_a_holder_that_restarts_after_a_timeout`.
