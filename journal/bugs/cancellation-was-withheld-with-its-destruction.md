# A cancellation was withheld with its destruction

A model tester restored all disks. `cluster sync` withheld a destruction and its cancellation, and an outdated file then erased the key.

**Cause.** The cancellation's sequence number followed the withheld destruction, so it counted as outdated.

**Fix.** An enabling from a cluster file may skip sequence numbers unless the nodes have the key as disabled. See [one check for every route](../one-check-for-every-route.md).

**Tests.** `cancellation_is_delivered_without_its_withheld_destruction`.
