# An imported key that lost 3 or 4 disks could not be brought back

**Found by** model testers, for a restore into a new cluster and for a second import.

**How it showed.** The plan was approved, the dealers were told "0 of 8 keys", and the keys stayed unrecoverable. Only the loss of all 5 disks could be repaired.

**Cause.** Any listed key counted as finished. Behind that, the survivors refuse a first version of a key that they have (V7).

**Fix.** The plan takes the survivors' settle certificate as the entry's original, and adds a layout, as a restore into the key's own cluster does. The holders accept
an original in a plain import too, if the key is an imported one.

V7 holds as for a restore: the original must be older than the approval's layout, dealings exist only after the approval, and a holder refuses them once it has a
settled version or a committed refresh in that layout or a later one. Every refresh after the approval is in such a layout. L2 holds because the certificate shows
that the key has won its seed. A created key still needs a restore.

**Cost.** One more layout per such plan.

**Tests.** `imported_key_is_imported_again_over_its_two_survivors`, `second_import_keeps_the_ids_and_restrictions_of_lost_keys`.
