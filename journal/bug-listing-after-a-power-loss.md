# Every listing failed after a power loss from which one zone did not return

**Found by** a model tester. All keys signed. In the simulator, 39 of 60 seeds showed it.

**Cause.** A node scanned its keys only with a complete recovery. A refresh that the power loss has interrupted stays `blocked` until a
third other holder answers (R6), so no node completed.

**Fix.** A node scans once it has every share that its responsive peers show as settled. Readiness already uses that condition.

**Argument.** A page still needs the scans of 3 holders of every possible key, and a confirmed key is settled on 3. So it can lack a key
only if a scanning holder has lost it unknowingly. A blank node still scans only after a complete recovery, and so does one that lacks a settled share that
a responsive peer lists. That leaves 3 holders from backups that predate the key, beside 2 silent ones. Their recoveries were already complete.

**Test.** `listing_succeeds_after_a_power_loss_from_which_one_zone_does_not_return`.
