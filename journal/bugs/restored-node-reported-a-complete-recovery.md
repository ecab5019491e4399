# An `uncompared` key did not delay the recovery after its missing version became known

**Found by** the simulator, seed 203080069 (K4).

**Symptom.** 5 of 11 nodes were restored and 4 others were stopped. One second after those returned, node 9 reported a complete recovery and a checked catalog. It held no share of one of its keys, whose row it had, and reported that key as `uncompared`.

**Cause.** Node 9's entry ended at the key's version in the retired layout, and the two holders of the newer version were stopped. The key was correctly `uncompared`, and its undetermined row kept the catalog unchecked. After the return, the catalog accepted the row while a round of the key still waited for two nodes. `check_row` makes a task `pending` only if no known settle certificate accounts for the row. `record_certified_gap`, which handles such a certificate, did not change the state. So the key stayed `uncompared`, which delays no recovery, until the end of that round. That the certificate arrived first is inferred from the code, and from the key being `pending` with the fix before the row arrives. The false report lasts for the rest of one round. By the history, the logic is older than this release's last fixes.

**Proposed fix.** `record_certified_gap` changes `uncompared` to `pending` if the task knows a version above the entry's floor. The seed then passes, with a different schedule: the key is `pending` at the time of the former violation, and then `unrecoverable`.

**Open.** The fix has no directed test yet, so it is not applied. A task in the state `recovered` appears to have the same window until its round decides on a repair. That has not been reproduced.
