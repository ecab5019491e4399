# Three restored holders omitted a key of 2 silent ones

**Found by** a model review of [the listing after a power loss](bug-listing-after-a-power-loss.md).

**Cause.** A first incarnation counted as knowing all its keys, even after it had found that its disk lacked a share.

**Fix.** Every holder prepares each version, so a share that had to be repaired, or cannot be, shows an outdated store. Beside 2 unheard peers, such a node's scan now says that
it may overlook keys. A page fails with `unavailable` if those nodes and silent ones can be all 5 holders of a key. A replacement with a complete inventory is exempt, because all its shares are repaired.

**Cost.** While a zone is down, 3 nodes that have each restarted and repaired a share fail the listing of their cell.

**Open.** Backups that lack no share of a running node leave no such sign, for example 3 of one instant in a cell of 5. Their disks are then exactly those after a power loss
from which 2 nodes do not return. Either both listings fail or both succeed, and `listing_succeeds_after_a_power_loss_from_which_one_zone_does_not_return` requires the second.
A restart also forgets the sign. File times would show a copied directory, but not a volume snapshot.

**Test.** `restored_holders_that_lacked_a_share_omit_no_key_of_two_silent_ones`. `three_restored_holders_omit_no_key_of_two_silent_ones` is expected to fail.
