# Every listing failed after a power loss from which one zone did not return

**Found by** a model tester. All keys signed. In the simulator, 39 of 60 seeds showed it.

**Cause.** A node scanned its keys only with a complete recovery. A refresh that the power loss has interrupted stays `blocked` until a
third other holder answers (R6), so no node completed.

**Fix.** A node scans once it has every share that its responsive peers show as settled. Readiness already uses that condition.

**Argument.** A page still needs the scans of 3 holders of every possible key, and a confirmed key is settled on 3. So it can lack a key
only if a scanning holder has lost it unknowingly. A blank node still scans only after a complete recovery, and so does one that lacks a settled share that
a responsive peer lists. So does one that [lacks a key which its peers have only committed](listing-omitted-a-committed-key.md), which the first version of this argument missed.
What remains needs 2 silent holders, and either 3 backups that predate the key, or one from the middle of its creation beside 2 holders that missed the settlement.

**Test.** `listing_succeeds_after_a_power_loss_from_which_one_zone_does_not_return`.
