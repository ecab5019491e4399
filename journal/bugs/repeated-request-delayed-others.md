# Repeats of one ECDSA request delayed other requests

**Found by** a model review, as a lead. In the simulator, with 2 holders down, another request took 764 ms beside the repeats.

**Cause.** Signers had one [budget for repeats](replays-consumed-voles.md) per coordinator, which the second attempt of any request needed too.
Repeats beyond it waited for its refill, and kept their slots in the coordinator's window.

**Fix.** Each request has 3 sessions per signer and coordinator outside the budget. A coordinator refuses further submissions as `overloaded` once they have used half of the budget.

**Wrong guess.** The first rule alone left the delay at 768 ms, because the window was still full.

**Test.** `overload::repeats_of_one_request_delay_no_retry_of_another`.
