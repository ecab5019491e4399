# Two large uncommitted disablings blocked every commit

A model tester disabled 60,000 keys twice without a quorum. Afterwards every commit failed with "0 of 7 voting nodes are available".

**Cause.** A request for votes carried the bodies of all uncommitted changes, and exceeded 16 MiB. The refusals counted as silence.

**Fix.** A request carries at most 1 MiB of changes that voters can have, and lists the others by digest. The command delivers those first. A file's other changes
are committed in entries of 4 MiB, and a request that is still too long is refused with its length. Only the command changes, so it also frees a stuck cluster of 0.2.0-alpha.4.

**Cost.** One change may have 15.75 MiB instead of 16, which leaves room for the entry and its certificates.

**Test.** `pending_changes_that_exceed_one_request_are_committed`.
