# A corrupt node could hide an omitted restriction in the result of a dealing

**Found by** a model review. It was the stated limit of [an earlier fix](status-of-a-dealing-from-one-node.md).

**Cause.** The SDK checked the status of a created or refreshed key against 3 cluster states. A disabling or a freeze that a rotation has omitted is in none of them.

**Fix.** In a cluster that has had a rotation, the SDK also fetches the omitted changes of those nodes, and applies them to the result only. One node suffices, as in a read.

**Cost.** One more request to each of those nodes per call, after the first rotation.

**What remains.** One corrupt node can give a false `enabled` to a plain HTTP client that asks no other. No change of the nodes can prevent that: a client that verifies
nothing beyond the documented fields accepts a replay of the node's last true answer. Such a client must ask 3 nodes, as the SDKs do.

**Test.** `two_nodes_cannot_hide_an_omitted_restriction_in_the_result_of_a_dealing`.
