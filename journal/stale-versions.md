# Versions that outlive their purpose

A model review found four faults with one cause: a version that has not settled can still do so much later.

## Retirement (L4)

The count of keys that await a move skipped unsettled versions, and was up to 3 s old. A move that settled after its rollback
erased the old shares, and the retirement then removed the new ones.

| Option | Result |
|---|---|
| Count every stage in the periodic sweep | Still a snapshot, which needs a special case for writes in flight |
| Count on request | A placement per key on the event loop |
| A set that one sweep fills and every write updates | Chosen |

The statuses of a survey are not simultaneous, so a count of 0 must also stay true. A node therefore prepares nothing in a
superseded layout. It may still repair such a version from holders that the CLI could not reach, so it also refuses to confirm
one whose holders differ from the newest layout's. That version is superseded instead (V3).

Counting every stage had a cost. When the winner of two competing layouts leaves a key on its holders, no version replaces a
partly prepared move to the loser, so that move blocked the retirement for the 60 s timeout: `layout-changes.toml` ended 49 s
after its load. Now a holder whose recovery is complete drops such versions as soon as another holder denies having one. Only
prepared shares are dropped, as their timeout may do at any moment. A version that all 5 have prepared is still committed and
superseded. Leaving prepared versions out of the count was rejected, because 3 of their shares could stay on removed disks.

## A confirmed refresh (V7)

A corrupt holder could collect the certificate of a higher version, and present it after the operators had replaced that holder
and refreshed the key. A *rival* of a refresh is a higher version whose plan does not prove that it began later. The proof is
the refresh's certificate, or a parent that is not below it.

1. A holder drops its prepared rivals, durably, before it confirms a refresh. It refuses while it has a committed one.
2. From the commit of a refresh, it prepares no rival. Without this, a dealing whose sub-shares were in flight passes step 1.

Only prepared shares are dropped, which their timeout may do at any moment, so V1 and R6 are unaffected. A refused refresh
is superseded like any other version.

**What failed.** The first version dropped the rivals at the commit, which needs no further write. With two concurrent
refreshes, some holders dropped the higher one while others committed it and refused the lower one. Neither settled, and
the test of concurrent refreshes missed its 2 s. Now each commit acknowledgement lists the holder's rivals, and the driver gives
way to a rival that all 5 have. Any other rival lacks a vote, and step 2 keeps it from getting one. Giving way in every attempt
then deadlocked 8 of 26,000 seeds, in which the rival's coordinator had stopped. So only the first attempt gives way.

**The end of step 2.** A permanent bar would deadlock a key whose refresh is committed at one holder alone, below another version
that cannot settle. The bar therefore first ended 60 s after the commit, but the adversary controls the network and can delay
sub-shares for longer. Now a plan lists the digests of the refreshes that its coordinator knows. The dealing ID covers them, so
they prove that the honest dealers dealt later, and the bar needs no clock.

**Limit.** A restored backup brings back the shares that it contains, and 3 corrupt or restored holders can repair a rival.
Dropping prepared shares at each start would close most of that, but a restart would then undo the dealings in progress (V3).

## The limit of unsettled versions (V7)

One limit per key let a holder block its own drain. One limit per layout has no bound, but an entry must fit a 64 KiB record
and a view of 64 versions. So a layout gets half of what the others have left: 28, 14, 7, and never fewer than 4. The drained
node can also coordinate moves, so the second half of a layout's part is reserved for dealings that its own holders coordinate.
For that, a new holder may now supersede a version without being a dealer.

## `creation_conflict` (L2)

A creation that some holders had prepared and another had not was a final conflict. But prepared shares expire and disks are
lost, so 2 of 1,428 such request IDs later created a key.

| Option | Result |
|---|---|
| A durable tombstone | It must survive 2 lost disks, so it needs inventories and repair of its own, and never goes away |
| A retryable error until the shares expire | Creation stalls for 60 s |
| Drop the prepared shares at once, and let the retry deal again | Chosen. It is as safe as the timeout, on which no safety depends |

A holder thus has one creation per seed at a time. That alone was not enough: two holders could prepare A, drop it and prepare B,
while two did the reverse, and with one corrupt holder both settled. So a holder that prepares a creation also ends the others of its
seed. Every honest holder then deals and prepares them in the same order, and lacks the first when it deals the second. The first
has no honest helper left for a repair.

An `abandoned` creation remains a conflict. Its committed shares are never deleted, since they could be the last ones of a
confirmed key, and a second key beside them could not be told from the first. That conflict lasts while one of their disks does,
unless a restored backup supplies the third share.
