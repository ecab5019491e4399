# One key without a status blocked the restore of all keys

**Found by** a model tester. After a paused move, 4 lost disks and 2 old ones, the holders could decide the status of all but 2 keys. Every `restore propose` timed out.

**Cause.** Each step of a restore began with a complete listing, which fails for one such key, and whenever any 3 possible holders are silent.

**Fix.** After a retryable failure of the listing, a restore uses only the holders' own answers. It also asks for every key that a record names, so that a restored key
still inherits the restrictions of another key with its public key. A key that no answer shows, and of which 3 holders are silent, is named, with exit 4.

**Cost.** Each step first waits `--timeout` for the listing. An unrestricted key with the same public key and another name then causes no warning.

**Limits.** A plain import still needs the listing, to refuse duplicates.

**The undecided status was not reproduced.** 1,710 simulator seeds paused 1 or 2 layout changes, replaced 2 to 6 disks and restored 1 to 5 old ones,
some from the middle of a dealing. With all nodes up, every listing succeeded after 45 s. `listing_succeeds_after_lost_and_restored_disks_during_a_paused_move` keeps
8 such seeds. While one of the 3 replacements of a lost key is down, its status cannot be decided: that node may have repaired its share, or salvaged it.
A page with that key then fails with a retryable error. Omitting the key would hide a loss, and any status could be false.

**Test.** `restore_needs_only_the_holders_while_every_listing_fails`, in which stopped nodes fail the listing.
