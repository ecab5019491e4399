# SIGHUP ended the co-signer and the gateway

**Found by** a model tester, who sent it to reload the rules.

**Cause.** Only nodes replaced the signal's default action. It also ended a gateway's open sends without an answer.

**Fix.** Both ignore it. The co-signer prints that only a restart applies its rules.

**Cost.** A closed terminal no longer ends them.

**Test.** `test_hangup_ends_no_service`.
