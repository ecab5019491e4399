# A listing omitted a confirmed key that its running holders had only committed

**Found by** a model review of [the scan's condition](listing-after-a-power-loss.md), and shown on real processes.

A key had settled on 3 holders. Two of them were down, and the third started from an older backup. `key list` exited with 0 without the key.

**Cause.** The other 2 holders hide an unsettled key (V2), and such a key delays no recovery (R8). So the restored node scanned, and vouched for its absence.

**Fix.** All 5 holders prepare a key before any commits it. A holder that stores nothing of a committed key has therefore lost it, unless this process dropped it.
Its scan now fails at that key until the key is repaired or `abandoned`. A listing that no certificate supports counts only until it is refuted.

**Limit.** A backup from between the preparation and the settlement looks like an interrupted creation, which must not fail listings while a zone is down.

**Test.** `holder_that_has_lost_a_key_does_not_vouch_that_it_never_settled`.
