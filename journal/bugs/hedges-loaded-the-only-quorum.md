# Hedges added load to the only quorum

**Found in** the logs of 48 machines with a zone cut off. Beside a slow holder, late requests had 2 attempts with the same signers, or a second coordinator that needed the same holder.

**Cause.** Neither the coordinator nor the SDK asked whether a hedge against silence could avoid the slow holder.

**Fix.** The coordinator repeats no open attempt while one of its signers answers late. The SDK hedges a needed holder only after 100 ms without any answer.

**Cost.** With 2 holders down, a failed path between the client and a third is hedged after 100 ms instead of about 60.

**Tests.** `pauses_of_needed_holders_make_no_call_late_and_repeat_few_attempts` and `hedges_a_needed_holder_only_after_a_long_silence`.
