# The status in the result of a creation or refresh was one node's word

It remained after [reads took 3 nodes](status-from-one-node.md). A repeated token returns an existing key, and a corrupt node could
call that key `enabled` to a client that had not seen its disabling. The same held for a new key in a frozen namespace.

**Fix.** While the request runs, the SDK merges the cluster states of 3 nodes, at most 2 in a zone, and applies them to the result.
A read of the key would have needed the permission `read`. The fetch is concurrent, so that one item that uses up the timeout does not fail the others.

A repeated creation of a lost key was already refused once its holders were replaced, because the certificate needs current signers.
An omitted change is in no cluster state, so only a read shows its effect against a corrupt node.

**Cost.** 3 to 5 conditional `GET /v1/cluster` per call or chunk of 256 keys, which concurrent calls share. A client that reaches only 2 nodes gets a timeout, although its key may exist.

**Test.** `two_nodes_cannot_hide_a_restriction_in_the_result_of_a_dealing`.
