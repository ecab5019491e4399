# An absent key was `unavailable` after a restart with a zone down

**Found by** a model tester, and kept as an expected failure.

**Cause.** A holder denied a key only after it had compared inventories with 3 other holders. With 2 holders down, each of the other 3 can compare with 2.

**Fix.** In a cell of more than 5 nodes, an unresponsive holder counts as compared, from 2.5 s after the start.

**Argument (S7, K3).** The comparison protects against 3 holders that lack a confirmed key. The rule is older than the catalog. A denial also needs a finished round, in which a majority of the cell lacks the key's row.
From 6 nodes on, that majority has a node beside the 3 holders, and a creation is answered only after such nodes have synced the row. So the denial is wrong only within the limit of K3.
A replacement and a lost share file still need all other holders, or one with a complete inventory.

**Open.** In a cell of 5, the 3 running holders are the majority. They see the same as 3 that were restored to before the key, so the error stays retryable there (`absent_key_is_not_found_after_a_restart_of_three_of_five_nodes` expects that failure).

**Tests.** `absent_key_is_not_found_after_a_restart_with_a_zone_down` was the expected failure. `three_restored_holders_deny_no_key_beside_two_stopped_ones` covers cells of 5, 6, 9 and 12.
