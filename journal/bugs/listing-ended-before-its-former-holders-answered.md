# A listing ended before its former holders had answered

**Found by** the simulator: seed 1000201014047 failed P6, "a listing does not end". It was a regression of the [listing of retired layouts](disks-older-than-a-layout.md), and was never released.

**Symptom.** Three holders had started from disks that precede a retirement, and the links had a round trip of 60 ms. Every page of their cell failed, although all nodes ran.

**Cause.** The first 3 scans completed the page and started its grace period of 50 ms. The third outdated scan then made the page need the former cells, but the timer still ended it before they could answer.

**Fix.** That scan cancels the grace period. The page keeps its timeout of 2 s, and its condition is unchanged, so it can omit no further key.

**Test.** `listing_waits_for_distant_former_holders_after_a_late_outdated_scan` failed without the fix.
