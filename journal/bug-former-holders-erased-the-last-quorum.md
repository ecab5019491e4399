# Former holders erased the only version with 3 shares (V1)

**Found by** a model tester. After restores, a moved key's new holders have 2, 1 and 2 shares of three versions. Three former holders salvaged the version from before the move, and erased it again.

**Cause.** Each new holder confirmed the move with any settled version above it, so the 5 confirmations could be of different versions.

**Fix.** A former holder also needs one round that shows 3 shares of one settled version, the moved one or a higher one. This only delays an erasure.

Test: `mixed_backups::former_holders_keep_the_only_version_with_three_shares`.

## Open: a salvage drops a prepared share

The same tester salvaged a backup with prepared shares, and then a newer one. The prepared shares are set aside, although they can be third shares, because a node stores no certificate below its settled version.
`node salvage --replace` with the older backup brings them back. No fix was attempted. Expected failure: `salvage_of_a_newer_backup_keeps_a_prepared_share`.
