# Salvaging a newer backup dropped a prepared third share (T8, V1)

**Found by** a model tester, who salvaged a backup with prepared shares and then a newer one. The command exited with 0 and named no key, and up to 214 keys stayed unrecoverable.

**Cause.** A node stored no certificate below its settled version, so the salvage set such shares aside as useless. It also erased a released share.

**Fix.** A salvage without `--replace` removes no share. While the salvaged version lacks 3 shares, the reconciler stores the certificates of the prepared shares below it.

**Argument (V7).** Such a version is below the settled one, so it never becomes current here. It can only sign, help and be dealt from, like the committed versions that a salvage already kept.

**Tests.** `salvage_of_a_newer_backup_keeps_a_prepared_share`, `salvage_of_a_settled_version_keeps_a_released_share` and `mixed_backups::prepared_share_below_a_salvaged_version_completes_a_quorum`.
