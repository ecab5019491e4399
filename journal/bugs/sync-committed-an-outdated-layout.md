# `cluster sync` committed an offline drain that later layouts had passed

A model tester's offline drain returned removed nodes to an active layout, which stopped creations and commits.

**Cause.** A change of the file was never compared with the nodes' state.

**Fix.** See [one check for every route](../one-check-for-every-route.md).

**Test.** `offline_drain_that_another_layout_has_passed_is_withheld`.
