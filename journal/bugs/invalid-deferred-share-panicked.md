# An invalid share with a deferred check panicked

**Found by** a model review of the cryptography.

**Symptom.** A refresh soon after a start aborted the node with "a verified share is in range", instead of the exit that names the invalid key (D1).

**Cause.** `expose_secret` returns a value outside the scalar range if the deferred check fails. `deal_share` and `prove_possession` expect a scalar.

**Fix.** Their three callers finish the check first, in their jobs. A dealing and a proof of shares fail with `unavailable`. A recovery report lists the key as `pending`.
The first pass of the scrub then stops the node as usual. Exports, repairs and signatures already returned an error.

**Test.** `deferred_checks::use_of_an_invalid_share_fails_and_the_node_stops_as_usual` failed before the fix, at its refresh.
