# An unreachable blank holder let the guard fence a key's last holder

**Found by** a model tester. Four holders were blank replacements, one of them was down, and `node approve` fenced the fifth without `--accept-key-loss`.

**Cause.** The guard collected the nodes whose status shows that they never heard the fenced node. A node without a status was not among them, and so counted as one that knows the keys.

**Fix.** It collects the nodes whose status shows that they do know the keys, and doubts all others. A status of an incarnation that the merged state has
fenced since no longer counts as an intact holder either; that was found by reading, and has no test.

**The exception in T8 is gone.** A replacement inherits a complete inventory from its peers (R8). So a node that was down during any number of complete recoveries needs no
option and no client key.

**Tests.** `fencing_of_the_last_original_holder_needs_the_signed_option`, `node_that_was_down_during_any_number_of_recoveries_needs_no_client_key`.
