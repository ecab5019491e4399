# A lost share counted as erased, which lost a key (P7, T7)

**Found by** simulator seed 81117354 at 6c09421, with stand-in arithmetic. The operators cancel a destruction, but its proposal reaches the nodes first. One holder is down, one is replaced,
and one is restored from a backup without the key. The replacement reported the key `moved`, which allows the loss of another disk. The cancellation then enabled a key with 2 shares.

**Cause.** A regression of [an earlier fix](remains-of-a-destroyed-key.md). It took one holder's answer without a share for an erasure, although the silent holder had prevented every erasure.
The same fix made the guards (`can-stop`, `node approve`) ignore such a key.

**Fix.** A node counts a blocked, destroyed key as erased only if 2 other holders answer without a share, or one does and this process had recovered the key and has no share. The guards have no exception.
They need none, because a holder that has erased the key announces a complete recovery.

**Argument (R6, R8).** The report ends this node's part in the fault budget. If the node is unrecovered and nothing was erased, 2 further holders without a share are a third fault, which P7 does not cover.
If the process had recovered the key, the node was not in the budget, and only an erasure removes its last share. The new condition implies the old one, so no report is earlier than before.

**Wrong guess.** The seed was first described as a loss during a creation. The creation had settled long before.

**Cost.** If exactly 2 holders still have a share of an erased key, a third is down, and a fourth restarts, that one stays `recovering` until the third returns or is replaced. It cannot tell this from the seed's state.
If the fifth restarts too, `can-stop` fails and the replacement needs `--accept-key-loss` (expected failure: `erased_key_is_not_at_risk_after_a_restart`). A durable trace of the erasure would need a new format.
A model review reached that state by one power loss, and found the nodes unready and listings failing too. Both now ignore a destroyed key (`holders_that_restart_after_an_erasure_are_ready_and_list`).

**Tests.** In `key_statuses`: `lost_share_does_not_count_as_erased_while_a_destruction_can_be_cancelled` and `key_is_at_risk_while_its_destruction_can_be_cancelled`.
`two_remaining_shares_of_an_erased_key_block_no_listing_and_are_not_at_risk` covers the earlier bug.
