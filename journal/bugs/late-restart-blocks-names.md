# A late restart blocked names for good (V3, L2, V1)

A model tester killed all 5 nodes during named creations, and restarted 2 of them 70 s after the others. Only those 2 had committed some creations. The other 3 dropped their
prepared shares after 60 s, so the creations were `abandoned`, and reserved their names for good. A read of such a name never returned `key_not_found`, so the SDK retried forever.

## Prevention

A prepared creation does not time out while one of its holders is silent, unless that holder is drained. The 60 s then count from the last write, so that the drain ends the wait at once. Nor does a prepared share whose certificate a query has shown.
No safety rule depends on the timeout. **Cost:** a creation whose client saw an error can settle when that holder returns, however late.

## Names that are already blocked

When a creation needs its seed, a holder **releases** an abandoned creation: it erases its committed share. That needs all of these:

1. The creation is the key's only version. All 5 holders answered one query, none has a settle certificate, and at least 3 lack it.
2. This process has not signed its settle claim. The release voids the holder's acknowledgements.
3. Its holders are those of the newest layout, or it is stranded.
4. Three holders that lack it are the incarnations that prepared it, [retain no damage](release-erased-confirmed-key.md), and have found no lost share since they started. Or one [has dropped it itself](retry-blocks-name.md).

**No confirmed key is erased (V1, P7).** Suppose that a settle certificate exists, now or later. At some instant T all correct holders had the version committed, and each keeps it until it has signed, or 2 voids the set.
Take the first correct holder that releases it after T. It has signed, and by 2 in an earlier process, so it sent its query after T. One of the 3 holders that lacked the version is
correct and has its disk, so it released the version earlier, which is a contradiction.

**No name gets two keys (L2).** A new creation still needs every holder, in every active layout, to lack the first. What remains are messages that a holder sent before its release.

| Message | Why it cannot revive the first creation |
|---|---|
| A contribution, or a sub-share, to a holder of the second key | A holder that has another key of the seed repairs no unsettled key, and prepares nothing that is dealt from one |
| A contribution to a former holder that has voted for the second key | It repairs an unsettled key only from helpers that answered in this round and cluster state. So they knew the newer layout, and by 3 released nothing that can still be dealt |
| A sub-share to the holders in another layout | Its dealer knew that layout, so 3 applies again |

Rule 4 is for more than 2 faults: if the 3 holders with the settle certificate are replaced, or restored with other keys missing, the last 2 shares stay for a salvage, and the name stays reserved.

**Limit.** Three restored disks that lack only this key, or whose nodes have repaired the others and restarted, while the other 2 holders missed its settle certificate and have restarted, leave the same bytes as the late restart. If a client then creates that
name again, it gets a new key, and the last 2 shares of the lost one are erased. [A later fix](release-after-three-restores.md) built the second and the last option below.

| Option | Result |
|---|---|
| Erase every abandoned creation at once | Simpler, but the limit would apply to every key, not only to a name that a client creates again |
| Keep the share beside the second key | With a further layout, a corrupt holder can move the first creation to nodes that lack the second |
| An operator's record releases the name | Needs a new record and an approval per name, and the operators know no more than the holders |
| Store that a holder has signed the settle claim | One more fsync per creation and a new entry format, and existing entries lack it |

## The token of an erased key

The seed of a key that was destroyed, erased and then enabled gave `unavailable` forever. A coordinator that holds the seed in every active layout, and has compared inventories with 3
other holders, now answers `creation_conflict` with the key ID.

Tests: `interrupted_names::*`, and `stranded_creations::late_cancellation_of_a_destruction_does_not_free_the_seed`. The random simulation now drops prepared creations during a stalled round, and repeats their requests.
