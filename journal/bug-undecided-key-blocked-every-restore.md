# One key without a status blocked the restore of all keys

**Found by** a model tester. After a paused move, 4 lost disks and 2 old ones, the holders could decide the status of all but 2 keys. Every `restore propose` timed out.

**Cause.** Each step of a restore began with a complete listing, which fails for one such key, and whenever any 3 possible holders are silent.

**Fix.** After a retryable failure of the listing, a restore uses only the holders' own answers. It also asks for every key that a record names, so that a restored key
still inherits the restrictions of another key with its public key. A key that no answer shows, and of which 3 holders are silent, is named, with exit 4.

**Cost.** Each step first waits `--timeout` for the listing. An unrestricted key with the same public key and another name then causes no warning.

**Limits.** A plain import still needs the listing, to refuse duplicates. This does not explain why that key's status stayed undecided.

**Test.** `restore_needs_only_the_holders_while_every_listing_fails`, in which stopped nodes fail the listing.
