# ECDSA failed while two other zones could not reach each other

A model tester cut the links between two zones. A coordinator in the third, which reached everyone, failed 6 to 10 of 420 requests.

**Cause.** Four of its 6 pairs of signers were cut, and it remembered stalls per holder only. So each request tried the cut pairs again. Each
losing hedge cost a token for slowness, which refills at 1 per second, and a request without a token never tried a working pair.

**Fix.** The coordinator remembers a pair whose members answer it promptly while their attempt stalls, with exponential backoff. After 100 ms,
such an attempt counts as silent, so its hedge uses the larger budget. Congested signers count as neither, so an overload gets no more hedges.

**Cost.** After a spurious stall, a near pair can rank behind a distant one for 0.5 s.

**Test.** `connectivity::ecdsa_meets_the_deadline_while_two_zones_cannot_reach_each_other`: up to 1.49 s without the fix.

**Wrong guess.** Counting only stalls after the first responses took 350 attempts for 240 requests. A cut pair soon has no VOLEs, and then sends no
first response. With that case it takes 288. A signer that refuses an unresponsive partner was not built: it would also refuse just after that
partner's pause, when the pair may be the only one.
