# A destroyed key kept the catalog unchecked

**Found by** a model tester, on real processes; 0.2.0-alpha.4 has it too. In a cell of 5, one node started from a backup, and two were replaced. Since that backup, a key had been refreshed and destroyed.
The replacements reported an unchecked catalog for good, so `cluster status --wait` never succeeded.

**Cause.** Two nodes had the later row and one the earlier, so the row was undetermined. The holders' [settle certificate decides such a row](undetermined-row-blocked-a-retirement.md), and an erased key has none.

**Fix.** The undetermined row of a destroyed key leaves no catalog unchecked. It stays in the set, so it counts again after a cancellation, and still refuses a denial or a name of its own key.

**Argument.** A listing omits a destroyed key, and a decided row of one neither opens a repair nor waits for a handover. So the decision of this row would change no listing and no retirement. Shares that remain are counted by their holders, as before.

**Open.** After a cancellation that follows the erasure, the row counts again, until the key is destroyed again.

**Test.** `undetermined_row_of_an_erased_key_leaves_no_catalog_unchecked` failed without the fix.
