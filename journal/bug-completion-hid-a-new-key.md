# A peer's completion hid a key that had just settled (R8)

**Found by** the simulator, in 1 of 133,000 seeds. A restored holder gets inventories that list a creation as unsettled, and completes. The creation settles meanwhile. A second restored holder
hears only the first, and reported `complete` without that key.

**Cause.** An unsettled key delays no recovery. The first node knew of the key, but its claim of completion vouched for an inventory without it.

**Fix.** A node starts that claim only when it lacks no listed key that has 3 listings, or that it has not yet queried twice.

**Argument.** The rule only withholds a claim, which matters beside 3 unheard holders. Refuted listings and abandoned creations do not count, and a creation with fewer than 3 listings counts for 2 rounds.

**Test.** `completion::peer_that_lacks_a_listed_creation_claims_no_completion`.
