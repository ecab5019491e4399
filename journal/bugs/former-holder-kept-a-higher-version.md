# A restored former holder kept the only share of a higher version (L4, V3)

**Found by** the simulator, in 1 of 2,000 restores of random ages. A key moves away and back, the layouts are retired, and its holders are restored to the time before the moves.
A node that is restored to the time in between kept its share, and counted a key that awaits a move, for good.

**Cause.** Only a higher settled version erases that share. The holders supersede a higher version without 3 shares, but they ask no node of a retired layout, so they never learned of it.

**Fix.** A node with a version in a retired layout suggests the key to each holder whose settled version is lower. They then query it, as they do while that layout is active. No rule for erasing or dealing changes.

**Test.** `mixed_backups::restored_former_holder_erases_the_only_share_of_a_higher_version`. Restores and salvages of random ages converge in 1,200 seeds each, and in 400 in which 3 nodes start 70 s apart.
