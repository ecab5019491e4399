# Restored holders inherited a complete inventory from each other

**Found** by a model review, on 12 nodes in 3 zones. While one zone was down, 3 nodes started from backups older than 2 keys that they all held. The other holders
of one key returned, and the 3 reported it `unrecoverable`. `key list` omitted the second key and exited with 0. This was a regression of af83f01.

**Cause.** The 3 nodes set `has_checked_inventory` from each other's claims before any had found that it lacked a share. Later evidence did not clear the flag.

**Fix.** A key that becomes `unrecoverable` clears the flag. A node with such a key inherits no inventory, so it sets the flag again only once it has heard every peer.

**Argument (R8).** Only `knows_all_keys` reads the flag. Clearing it can withhold a denial, a page or a claim, and never permits one. The node then has the flag that it
would have had if it had found the key first. Repeated verdicts on one key do not clear it again.

**Cost.** A replacement that inherited its inventory and later finds an unrecoverable key also counts as possibly overlooking keys while a peer is unheard.

**Open, by reading.** A later successful repair does not clear the flag. Claims that peers had already compared have [their own fix](withdrawn-claims-denied-a-key.md).

**Test.** `restored_holders_that_later_find_an_unrecoverable_key_omit_no_key`. Without the fix, the listing succeeds with 89 of 90 keys.
