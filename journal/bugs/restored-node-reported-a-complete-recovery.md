# An `uncompared` key did not delay the recovery after its missing version became known

**Found by** the simulator, seed 203080069 (K4).

**Symptom.** 5 of 11 nodes were restored and 4 others were stopped. One second after those returned, node 9 reported a complete recovery and a checked catalog. It held no share of one of its keys, whose row it had, and reported that key as `uncompared`.

**Cause.** Node 9's entry ended at the key's version in the retired layout, and the two holders of the newer version were stopped. The key was correctly `uncompared`, and its undetermined row kept the catalog unchecked. After the return, the catalog accepted the row while a round of the key still waited for two nodes. `check_row` makes a task `pending` only if no known settle certificate accounts for the row. `record_certified_gap`, which handles such a certificate, did not change the state. So the key stayed `uncompared`, which delays no recovery, until the end of that round. That the certificate arrived first is inferred from the code, and from the key being `pending` with the fix before the row arrives. The false report lasts for the rest of one round. By the history, the logic is older than this release's last fixes.

A task in the state `recovered` had the same window, until its round decided on a repair. A directed test reproduced that.

**Fix.** `record_certified_gap` changes `uncompared` and `recovered` to `pending` if the certificate's version is above the entry's floor, and this node is one of its holders. It also runs when a round takes over the records that arrived late.
The seed passes at 53fe5e3f with this fix, with a different schedule.

**Argument (R8, K4).** The change only withholds a report. It needs a verified settle certificate, so no peer can cause it for a version that does not exist. The same round then repairs the version or names why it cannot, as before, and sets the state again.

**Cost.** None is known. Such a key becomes `pending` at the first answer of a round, instead of at its last.

**Tests.** `completion::certificate_of_a_missing_version_makes_an_uncompared_key_pending_at_once` and `certificate_of_a_missing_version_makes_a_recovered_key_pending_at_once`. Both failed without the fix. Neither covers the late records.
