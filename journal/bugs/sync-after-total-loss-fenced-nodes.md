# The documented `cluster sync` after a total loss fenced running nodes

A model tester rebuilt all nodes from one operator's file, and synchronized another that had later replacements of the lost nodes. Three new nodes were fenced, and no key signed.

**Cause.** Committed changes of a file were never checked.

**Fix.** See [one check for every route](../one-check-for-every-route.md). Such replacements are outdated or hit running nodes, and are withheld. The restrictions in their entries and in later ones are still delivered.
A lost rotation that would omit the new nodes' approvals had the same effect, and is withheld too.

**Test.** `lost_entries_deliver_their_restrictions_and_fence_no_running_node`.
