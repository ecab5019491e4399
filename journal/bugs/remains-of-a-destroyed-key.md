# The last shares of a destroyed key blocked listings and a replacement

A model tester found it in [the fix that waits for every holder](erasure-despite-cancellation.md). One holder failed while 1 or 2 others still had
a share, or had one again from a backup. The others became `recovering`, every listing failed, and `node approve` called the key lost.

**Cause.** The holders that had erased the key tried to repair it, and stayed `blocked` by the silent one. The holder counts and the guards counted the key.

**Fix.** A blocked key counts as erased if all but 2 peers confirm its destruction, fewer than 3 shares answer, and another holder answers without a share.
With that confirmation it is not at risk either. No destroyed key is in the holder counts. Nothing is erased earlier, and the task stays for a cancellation.

The first attempt exempted every blocked key that the node saw as destroyed. `minority_that_lacks_a_cancellation_reports_no_missing_share_recovered` rejected it.

**This fix could [lose a key](lost-share-counted-as-erased.md)** whose destruction was cancelled. Its condition is stricter now.

**Test.** `remaining_share_of_a_destroyed_key_blocks_no_listing_and_is_not_at_risk`.
