# The cancellation of an erased key blocked all later erasures

**Found by** a model tester, on real processes. It was a regression of the [verified cancellations](../lost-changes.md#verified-cancellations), and was never released.

**Symptom.** After a restore of all disks, all nodes started and erased a key. `cluster sync` then showed them its withheld cancellation. No other key of those holders was erased afterwards, and no command could end that, because each refuses an erased key.

**Cause.** A holder with such a note confirmed no erasure to its peers, whether or not it still had the key.

**Fix.** The note withholds the confirmation only until the holder has nothing of the key but its erasure certificate.

**Argument.** That holder has erased its share after all holders had confirmed the destruction, so before any of them had a note. A holder that still has a share, a suspended one included, withholds the confirmation as before, and never erases that key.

**Test.** `withheld_cancellation_of_an_erased_key_delays_no_other_erasure` timed out without the fix.

**Later bugs.** Model testers showed that [a move dropped the note](move-dropped-a-withheld-cancellation.md), and that after this fix [erased holders protected no restored share](erased-holders-protected-no-restored-share.md).
