# A former holder kept its obsolete shares (L4, V1)

Three model testers saw a node that had missed a move, or was restored from an older backup, keep its old shares. It blocked the retirement, and inflated the key counts.

Inventories list only versions that name both nodes, so a former holder learned of a move only when its own attempt to move the key failed. It made none while moves were paused.
It tried the keys of other movers only after 6 s without progress, and each request that reached it erased one share and restarted that time.
That probably also explains seed 3303 in `promise-check.md`, whose former holder came from a backup; its history was not replayed.

The comparison of inventories already yields the keys that a peer lacks. Each of them that awaits a move now gets a query. So does each key whose version is in a retired layout,
because its other holders may no longer be cell peers. The erasure still needs all 5 new holders.

**Cost.** One query per moved key on such a node, and per unmoved key that a blank peer lacks.

Tests: `moves::restored_former_holder_erases_its_share_while_moves_are_paused` and `former_holder_erases_all_shares_while_it_receives_requests`.
