# The cancellation of an erased key blocked all later erasures

**Found by** a model tester, on real processes. It was a regression of the [verified cancellations](../lost-changes.md#verified-cancellations), and was never released.

**Symptom.** After a restore of all disks, all nodes started and erased a key. `cluster sync` then showed them its withheld cancellation. No other key of those holders was erased afterwards, and no command could end that, because each refuses an erased key.

**Cause.** A holder with such a note confirmed no erasure to its peers, whether or not it still had the key.

**Fix.** The note withholds the confirmation only until the holder has nothing of the key but its erasure certificate.

**Argument.** That holder has erased its share after all holders had confirmed the destruction, so before any of them had a note. A holder that still has a share, a suspended one included, withholds the confirmation as before, and never erases that key.

**Test.** `withheld_cancellation_of_an_erased_key_delays_no_other_erasure` timed out without the fix.

**Open.** The same tester moved such a key to 5 new nodes, which lack the note and erase it after `layout retire`. A stopped holder would have blocked that move, so the two are not equal.
A holder that refuses to deal would not suffice, since any 3 others deal. The note would have to travel with the share, which needs a peer message and its proof; that was not built.
`withheld_cancellation_prevents_the_erasure_after_a_move_to_new_nodes` expects the failure.

A second model tester showed the price of the fix. If only holders that have erased get the note, 3 others with restored shares erase them when they start, against the warning of `cluster sync`. Before the fix they kept them.
The fix stays, because the blocked erasures followed the usual order of a restore and could be permanent. Ignoring the note only once 3 holders have shown their erasure would close both; that was not built.
`withheld_cancellation_on_erased_holders_protects_three_restored_shares` expects the failure.
