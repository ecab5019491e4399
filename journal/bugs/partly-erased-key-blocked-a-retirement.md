# A partly erased key blocked the retirement of a dead holder (L4, T7)

**Found by** a model tester, on real nodes. A holder died after some holders had erased a destroyed key. `layout retire` then failed for good.

**Cause.** The other holders erase only once the dead one is removed. The retirement that removes it waited for the key's move, which needs 3 shares.

**Fix.** A holder queries a destroyed key that awaits a move. If 2 other holders answer without a share, fewer than 3 have one, and all but 2 confirm the destruction, it no longer counts the key.

**Argument.** If those 2 have lost their shares instead, and a cancellation exists, [they stay blocked](lost-share-counted-as-erased.md). Their incomplete recovery prevents the retirement.

**Limit.** A holder that has erased the key and then restarted behaves like those 2, if exactly 2 shares remain. The dead node must then be replaced.
A model review showed the same with 2 dead holders and 2 remaining shares, without a restart. No fix was tried. Expected failure: `partly_erased_key_permits_the_retirement_of_two_dead_holders`.

**Test.** `retirement::partly_erased_key_permits_the_retirement_of_a_dead_holder`.
