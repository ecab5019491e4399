# An idle cluster refused requests after its round trips rose

A model tester raised them from 2 to 140 ms. For 10 s, 40 to 60% of the requests with a deadline were `overloaded`.

**Cause.** The estimate of a round trip rises slowly, and anything above it counted as the signer's queue.

**Fix.** A late response triggers a probe, whose answer says whether the signer has an unfinished job. It counts as saturated only if most answers do.

**Cost.** One probe per 10 ms to a late signer, and a field in the peer format.

**Test.** `saturation::longer_round_trips_cause_no_refusal`.
