# `cluster sync` committed a destruction without its cancellation

A model tester restored all disks to a time before a cancelled destruction. `cluster sync` withheld the outdated cancellation, and the key was erased.

**Cause.** Each lost change was checked only against its predecessors.

**Fix.** See [one check for every route](../one-check-for-every-route.md). A destruction that the file cancels passes only within certified entries that also have the cancellation.

**Tests.** `lost_destruction_is_not_delivered_without_its_cancellation`.
