# A reused inspection could miss a lost share

A model review found that a fencing kept its inspection although a node had restarted after a short uptime, or had lost a share during creations.

**Cause.** It compared only the uptimes and `keys.held`.

**Fix.** See [one check for every route](../one-check-for-every-route.md). The process must predate the earlier query, and its count of detected losses must not grow.

**Tests.** `restart_or_masked_loss_outdates_an_inspection`.
