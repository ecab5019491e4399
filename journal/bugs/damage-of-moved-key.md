# The damaged record of a key that had moved away was never erased (D1)

A model tester damaged 40 records of a stopped node, and moved some of their keys away. The cluster stayed unhealthy. No peer lists such a key to that node,
so it never got the forwarding record that permits the erasure.

The store's periodic question about its damaged keys now starts a query for each one that the newest layout places elsewhere. The damaged record can be the third share of an
older version, so the node treats it like a readable share: all 5 new holders must confirm the move (V1). The node remembers the result, since it drops the forwarding record of a retired layout.

The damaged record of a creation that every holder has dropped looks like the last trace of a lost key, and still needs `node erase-damage`.

Test: `damage::damage_of_a_key_that_has_moved_away_is_erasable`.
