# A late restart still blocked names if a node was added meanwhile (V3)

**Found by** a model tester. Any layout that moved the key ended the wait of its prepared shares, and the abandoned creation then reserved its name until the retirement.

**Fix.** Only the drain of the silent holder ends the wait. **Cost:** until that holder returns or is drained, the share blocks a retirement.

Test: `interrupted_names::prepared_creation_waits_for_holders_that_restart_late`.

**Second reader** (model review): accepted. The change only keeps prepared shares for longer, and no safety rule depends on their timeout.
