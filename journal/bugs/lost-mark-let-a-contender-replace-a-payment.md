# A lost mark let a contender replace an acknowledged payment

**Found by** a model tester, as a regression of [the late mark of a reported hash](unsent-response-counted-as-reported.md).
A power loss dropped the mark of an acknowledged payment, the node dropped the payment, and another call contested its nonce.
When the node had the payment again, that call's repetition replaced it.

**Cause.** `may_contest` read `is_reported` as "may be acknowledged", which the file no longer guarantees.

**Fix.** It uses `may_be_reported`, which includes each row from the file. That only turns sends into errors.

**Cost.** A contender gets `nonce_taken` while the node has any other call's transaction from the file, even one that was never acknowledged.

**Test.** `test_lost_report_lets_no_contender_replace_a_pending_payment`.
