# A comparison beside 2 silent holders kept blank nodes unready (R8, D3)

**Found by** a model tester, twice. After a restart of all nodes but 2 or one zone, a replacement or an added node had all its shares, but stayed incomplete and unready. Listings failed, and `node approve --watch` did not end.

**Cause.** An interrupted refresh, or a move that could not start, made the survivors query a key. With only 2 answers it was `blocked`, although nothing was missing. They then announced that they may lack keys,
so the blank node could rule out no key.

**Fix.** A blocked key does not count for that announcement if the node has every version that an answer or a listing has shown.

**Argument.** Without the query, the same node would claim all its keys. The query has only added answers, and found nothing missing. The key is in the node's inventory, so a peer cannot overlook it.
No key's state changes, so R6 is unchanged.

**Wrong guess.** Reporting such keys as `uncompared` also worked, but made a node complete with repaired keys that it had not reported as `recovered`. Three tests forbid that.

**Tests.** In `completion`: `node_that_is_added_after_a_restart_without_two_nodes_completes` and `first_replacement_completes_after_a_zone_is_lost_during_refreshes`.
