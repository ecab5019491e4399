# A salvaged share of a destroyed key delays a retirement (open)

**Found by** a model tester, on real processes. All 5 holders of an erased key were replaced and salvaged, one from a backup that preceded the erasure. After a drain, `layout retire` was refused for a whole waiting period, and named no cause.
0.2.0-alpha.4 leaves such shares out.

**Cause.** [The salvage keeps the share](certificate-named-an-older-layout-than-the-row.md#a-salvage-of-all-5-holders), since no certificate has survived. One share cannot move, and the replacements count the period from their own start.

**No fix has been tried, and no test shows it.** Omitting a destroyed key with fewer than 3 shares from the count would let a retirement drop shares that a further salvage and a cancellation can still need, so it needs an argument.
