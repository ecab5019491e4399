# Three restored holders omitted a key of 2 silent ones

**Found by** a model review of [the listing after a power loss](listing-after-a-power-loss.md).

**Cause.** A first incarnation counted as knowing all its keys, even after it had found that its disk lacked a share.

**Fix.** Every holder prepares each version, so a share that had to be repaired, or cannot be, shows an outdated store. In scans, denials and its claim of a complete inventory, such a node
counts as a new replacement: it may overlook keys until this process has heard every peer, or has inherited a complete inventory.

**Wrong first version.** A model tester found 3 faults in it. It exempted nodes with the marker `inventory-complete`, which a backup contains too. It applied only to listings beside 2 unheard
peers, so 4 restored holders denied a key. And it never ended, so earlier repairs failed the listing once 2 added nodes had yet to start.

**Cost.** Listings and denials are retryable while such nodes and silent ones can be all 5 holders of a key.

**Open.** Backups that lack no share of a running node leave no such sign, for example 3 of one instant in a cell of 5. Their disks are then exactly those after a power loss
from which 2 nodes do not return. Either both listings fail or both succeed, and `listing_succeeds_after_a_power_loss_from_which_one_zone_does_not_return` requires the second.
Restarts, retirements and fencings have [their own fix](restored-holders-permitted-a-retirement.md).
File times would show a copied directory, but not a volume snapshot.

**Tests.** `restored_holders_that_lacked_a_share_omit_no_key_of_two_silent_ones`, `restored_replacement_that_lacked_a_share_omits_no_key`,
`four_restored_holders_that_lacked_a_share_deny_no_key` and `earlier_repairs_fail_no_listing_beside_two_nodes_that_have_yet_to_start`. `three_restored_holders_omit_no_key_of_two_silent_ones` is expected to fail.
