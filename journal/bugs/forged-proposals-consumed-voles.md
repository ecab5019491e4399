# Forged proposals consumed VOLEs

A model review found it. In the simulator, 200 forged proposals made a signer refill 614 VOLEs, half of them with an honest peer.

**Cause.** A signer took its VOLEs first, and verified the client's signature in the job of round 1.

**Fix.** A correct coordinator has made the same deterministic check, so one failure identifies a corrupt one. Its later proposals are verified in a job of
their own first, and refused while the signer has 40 ms of unfinished jobs. Doing so for every coordinator would add a job to each signature.

**Limit.** Sessions that opened before the first failure have their VOLEs.

**Test.** `overload::forged_proposals_consume_a_bounded_number_of_voles`.
