# A loss was forgotten if its marker could not be created

**Found by** a model tester, after [the fix of truncated files](truncated-share-file-counted-as-whole.md). Four nodes had empty share files and no free inode.
After a second restart they answered `key_not_found`.

**Cause.** The first batch recorded the file's new length, although `store-lost` was absent.

**Fix.** Without that marker, batches record an impossible length, and the next start tries again.

**Cost.** That start must hear the node's peers again.

**Test.** `loss_outlasts_a_restart_without_its_marker`.
