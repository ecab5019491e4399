# Refused hedges ended a request that a holder was signing

A model tester suspected this by reading, and the simulator confirmed it.

**Cause.** A holder with a queue refuses a speculative attempt as `overloaded`. The entry node counted 3 such refusals as the holders' verdict.

**Fix.** That refusal is no vote, and the holder remains a candidate. No retryable error ends a signing request while one of its attempts is open.

**Test.** `forwarding::refused_hedges_do_not_end_a_request_that_its_first_holder_serves`.
