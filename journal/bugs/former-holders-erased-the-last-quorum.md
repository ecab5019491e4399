# Former holders erased the only version with 3 shares (V1)

**Found by** a model tester. After restores, a moved key's new holders have 2, 1 and 2 shares of three versions. Three former holders salvaged the version from before the move, and erased it again.

**Cause.** Each new holder confirmed the move with any settled version above it, so the 5 confirmations could be of different versions.

**Fix.** A former holder also needs one round that shows 3 shares of one settled version, the moved one or a higher one. This only delays an erasure.

Test: `mixed_backups::former_holders_keep_the_only_version_with_three_shares`.
