# One pause put a working key behind another key's slow signers

**Found by** a model tester, as a regression of 756fb8a. Two keys had 3 live holders each, and one had saturated or cut signers.
After the other's signers paused for 1.2 s, up to 9 of its next 40 requests failed as `overloaded`.

**Cause.** One session of over 1 s [marked its pair as slow](slow-pair-delayed-other-keys.md) for 4 s, and all slow keys share a window.

**Fix.** A session marks no pair if one of its signers was silent for half of it.

**Test.** `isolation::key_is_on_time_after_a_pause_beside_saturated_signers`.

**Still open.** A pair that was cut or saturated keeps its mark for 4 s after the fault: `isolation::known_issues::key_is_on_time_after_a_cut_beside_saturated_signers`.
A fast session cannot clear it, because saturated signers are also fast while the window is small.
