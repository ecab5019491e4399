# The rule for lost changes broke two procedures

**Found** by a model tester on real nodes, as regressions of [that rule](../lost-changes.md).

1. After `key destroy --force`, step 3 of "No quorum of nodes is left" exited with 1, and delivered nothing.
2. After an interrupted `node approve --accept-key-loss`, `cluster sync` left the lock and named only the stopped nodes. A repeated `node approve` finished the entry, and exited with 1.

**Cause.** `cluster sync` withheld every destruction, also one that a node takes only from its own file. The error of the delivery hid that of the lock. And the repeated approval was outdated by the entry that it had just finished.

**Fix.** Without a quorum and a key, `cluster sync` offers a destruction that has no entry. A failed lock is its first error. `node approve` succeeds if it has finished the approval of its own public keys, and the other nodes have stored that.

**Cost.** `cluster sync` still finishes no lock that loses keys, because the old nodes may have returned. It names the loss, and the operators repeat `node approve`.

**Tests.** `forced_destruction_is_taken_only_from_the_files_of_the_nodes`, `locked_replacement_that_loses_keys_is_named_and_finished_by_its_repetition`.
