# Health reports: a node's own faults, and one definition of a verified holder

## Problem

Reviews of 0.1.0 on real nodes found that the reports were wrong in both directions.

- A node with a full or stalled disk, or a clock 45 s ahead, was ready, and about 24 of 30 creations failed.
- One node's restart made 40 of 40 others fail `/readyz`, because readiness required an ECDSA setup with every
  responsive peer.
- `can-stop` counted holders with an obsolete version or a full audit volume, and signing failed after the stop.
- A move with every node up showed up to 1,532 keys with 3 or fewer holders, and a recovery a total of 851 of 500 keys.

## A node's condition

A node derives its faults and sends them in its heartbeats, at once when they change. Nobody reports on another node,
so a corrupt node can exclude only itself (L2).

**Store.** A pending write older than 3 s is a stall. A failed write is a failure until a probe succeeds.
"Until the next write succeeds" was rejected for two reasons: others avoid the node, so there may be no next write, and
on a full volume a write into a free slot succeeds while new keys fail. The probe rewrites one entry and then the
cluster state, which is a new file. It needs no new action in the drivers. An idle node does not probe, so the first
dealing after a disk fault fails, and finds it.

**Clock.** A heartbeat's wall clock alone would make a paused node, which reads old heartbeats, think that it is ahead.
The echoed timestamp bounds each heartbeat's age, and the sample is the smallest offset within that bound. A plain
median lets 2 liars decide once they are most of the live peers, so at least 3 peers must agree. The node keeps
signing what its clock accepts, because the majority can be the wrong side. It only turns `invalid_expiry` into a
retryable error, and does not count as a verified holder.

**Readiness.** The start is latched: a complete recovery, and setups with all but 2 responsive peers. Requiring all
would let one peer hold a start up, and 2 missing peers leave each key 2 partners. The first version also required
that no settled key be pending. A test with 4 dead nodes in a new layout showed that a node which has all its shares
then has pending keys, since it cannot hear 3 holders in that layout. That is its peers' fault, so the condition went.

## Verified holders

There were two definitions, both based on the keys that a peer had not listed in its latest inventory page. A page is
seconds old, and a holder from which a key has just moved no longer lists it. That was the false page during moves.

| Option | Result |
|---|---|
| Compare versions in the page, and nothing else | Fixes the obsolete version, but adds every refresh to the false reports |
| List forwarding records in pages | Needs a placement per scanned key, and leaves the pages that a settlement overtakes |
| The CLI collects every key from every node | Exact, but no metric can use it, and it costs 5 reports per key |
| **Trust a peer that announces a complete recovery; consult its page only otherwise** | Chosen |

The first three were rejected by reasoning, not built. R8 already makes a complete recovery mean "has every share", and
a new process announces the opposite until it has proved that. A recovering peer counts only after a comparison with
its present process, so the counts err low, by at most one pull interval.

Totals were wrong because each node decided from its own stale pages who counts a key, at a different instant of a 2 s
sweep. Now the first holder that announces a complete recovery counts it, which all holders see alike, and a key is
counted again when its entry changes. On 9 real nodes with 3,000 keys, 24 samples during the drain of 2 nodes showed
5 holders for every key and no refusal of `can-stop` (0.1.0: one false refusal). The total still reached 3,038, as it did with
0.1.0 (3,037): a departing holder counts a key until it learns that the move has settled. Two live nodes without a link between
them can also both count a key.

The first test of a move passed with the old counts too, because simulated holders all erase within milliseconds. It needed a
slow drained node, which then showed that a superseded version must leave the count before its erasure is durable.

## Unrecoverable keys

A final error needs the answers of 3 holders of one layout to this request, each of which lacks its share. Then at most
2 can sign, whatever else is true, and 2 liars or a holder with an outdated verdict are too few. A surviving holder's
view from heartbeats is seconds old, so it only sends the request to those holders, and sets the status of a read.
