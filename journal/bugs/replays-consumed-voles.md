# Replayed requests consumed VOLEs without a bound

A model review found it. A corrupt coordinator could repeat a valid request for 5 minutes, and each session cost a VOLE between two honest signers.

**Cause.** Signers did not remember requests, because a client may repeat one.

**Fix.** A signer remembers each request of a three-holder session until its expiry. Repeats spend a budget of their coordinator, and beyond it are refused as busy. New requests are unaffected.

**Cost.** 16 bytes and a tree entry per such request. After two repeated batches, further repetitions through one coordinator get 50 per second.

**Test.** `overload::replayed_proposals_consume_a_bounded_number_of_voles`.
