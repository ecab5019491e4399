# A restore trusted a corrupt holder's claim of a share (X3)

**Found by** a model review. Two holders have their shares, 2 are blank, and a corrupt one claims a share. The restore counted the lost key as intact, and exited with 0.

**Cause.** `ListShares` answers are claims, and 3 of them sufficed whatever the other holders had found.

**Fix.** Each answer also says whether the node's repair of the key has failed. If a holder that lacks the version says so, the key is named and the command exits with 4.
Once the corrupt holder is replaced, the key is restored.

| Option | Result |
|---|---|
| A proof of possession | Not built. A corrupt holder can prove its share, and still withhold it |
| Restore the key anyway | Not built. One corrupt holder could then have intact keys disabled, and can block the dealing anyway |

A false claim still counted [until a blank holder had tried its repair](claimed-shares-counted-before-a-repair.md).

Test: `claimed_shares_do_not_outweigh_a_failed_repair`.
