# A forwarded batch failed after 4 s while its holders were signing it

A model tester sent 4,096 ECDSA items to a node that was no holder. About 1,600 were `unavailable`; a holder signed all of them in 7 s.

**Cause.** Batch items had the timeout of a single request, although they queue at the holder.

**Fix.** They have 60 s. So that a holder cannot withhold them for that long, they move to the next once theirs has answered nothing for 4 s.
A corrupt holder that answers some of the entry node's other requests can still hold an item for 60 s.

**Tests.** `forwarding::batch_lasts_for_as_long_as_its_holders_sign`, `forwarding::batch_leaves_a_holder_that_answers_only_probes`.
