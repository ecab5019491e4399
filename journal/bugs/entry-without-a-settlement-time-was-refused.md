# A key entry of commit e7c2d36 prevented a start

**Found by** the first fixture of entry format 2, taken from a node that was killed during a creation.

**Cause.** The format gained a last field, `settled_at_ms`, and kept its number.

**Fix.** An entry that ends before that field has the time 0. There is no cost.

**Test.** `decodes_the_confirmed_creation_of_e7c2d36`.
