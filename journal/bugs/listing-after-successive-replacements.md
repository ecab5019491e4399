# Every listing failed after 4 successive replacements beside one silent node

A model tester found it in [the fix for omitted keys](listing-omits-lost-keys.md). Each key had 4 verified holders.

**Cause.** A replacement counted as knowing all its keys only after it had heard every peer.

**Fix.** Summaries and inventory pages carry the claim `has_complete_inventory`. A replacement inherits it once its recovery is complete without an
unrecoverable key, and no active layout can give it a key whose 4 other holders all lack the claim.

**Argument.** A first incarnation took part in every dealing of its keys. A node makes the claim only while it has no `pending`, `blocked` or
`unrecoverable` key, so its inventory then lists all its keys. The claim counts only if it held throughout one comparison, which opens a task for each listed
key that the replacement lacks. So a replacement without such tasks has all keys that it shares with that peer, and by the placement condition all its
keys. The definition of a complete recovery (R8) is unchanged. As before, the word of one corrupt holder, or of one from an old backup, can hide a key whose only share is on a silent node.

**Cost.** One more field in two peer messages.

**Tests.** `successive_replacements_list_their_keys_although_one_node_stays_down`. `later_replacement_inherits_no_complete_inventory_from_peers_that_lack_a_key` guards the other direction.
