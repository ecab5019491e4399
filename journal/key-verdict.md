# One verdict about a key

**Problem.** Reads, forwarded requests, fencing guards and restore plans each counted holders by their own rule, and none could answer
"unknown" for one key. One such key failed a whole listing, and with it `backup export`. A guard saw only keys of which some node had a share.

## The rule

`decide_verdict` takes the holder sets, and for each holder its shares, its highest settle certificate and an optional denial. Three shares of one version are `Present`.
Three denials `Lost` in one holder set are `Lost`, three `Absent` in every set are `Absent`, and the rest is `Undetermined` with the silent holders.
The callers differ only in what they accept as a denial:

| Caller | `Lost` | `Absent` |
|---|---|---|
| Poll of a read or a page | The holder has found the key unrecoverable (R6), or is removed | Never: a certificate exists |
| Forwarded request, repeated creation | It has found the key unrecoverable | It has compared inventories, and has no entry or task |
| Fencing guard | It is fenced or removed, or answers without the highest settled version | Never |
| Restore plan | It answers without that version, or is in no newest layout | It answers, or the listing has succeeded |

A catalog row needs no input of its own. It opens a task on the holder, which then never says `Absent`, and says `Lost` once R6 allows it.

Five other rules count holders. Each was examined for deletion, and each stays:

| Rule | Why `decide_verdict` cannot replace it |
|---|---|
| `is_key_unrecoverable` | It runs for every signature, without evidence or allocations, and only selects a route. Without it, a holder of one of the last 2 shares tries to sign, and never asks the 3 holders whose answers give the final error. It can also withhold an erasure of damage, but never permits one |
| The planner's cache of lost keys | It covers the time in which the blank holders are only `blocked`, so that no verdict exists. Without it, 20 requests [started 120 attempts](bugs/lost-keys-consumed-voles.md). It ends within 1 s, and gives only a retryable error |
| `classify_key` | It is one holder's finding about its own share, and so the input `Denial::Lost`. It compares no counts itself |
| Three equal scans skip the poll | They are 3 shares of one version with 3 settle certificates, which is `Present` with `is_confirmed`. Building the evidence would allocate for each listed key, and listing is below its target |
| The SDK's votes | They compare the verdicts of 3 entry nodes, of which 2 can lie. The SDK never sees a holder's evidence |

## Listings

| Option | Result |
|---|---|
| `undetermined` for every client | Rejected. Release 0.1.0 reads no status, so it would take such a key for a live one. The key may also never have been confirmed (V2) |
| A query parameter | Rejected. Earlier nodes refuse unknown parameters, so a new SDK could not list their keys |
| A header, for both the status and `unresolved_key_ids` | Chosen. The node builds one page, and the HTTP handler fails it for a client without the header |

Nothing proves an unresolved key ID, so one corrupt node could make every listing incomplete. Both levels therefore fall back only where they failed before:

- The entry node first tries the scans of nodes that have all their shares. Only if those make no page do partial scans count, with their unresolved keys.
- The SDK treats a page without a verdict as a retryable error until 3 nodes that could hold a key together have sent one.

**Argument that a partial scan hides no key.** Its sender has heard all peers but one, and has examined each listed key, so it has an entry or a task for every key with 2 other shares.
A task without a certificate is named, or the scan is refused. A key whose only share is on the unheard peer is covered by `may_overlook_keys`, which a partial scan sets whenever a peer is unheard.
A page then needs another holder of each key that is neither silent nor so marked, as beside replacements.
Beside 3 restored holders with blocked repairs, a fourth restored holder that lacks no share vouches for a silent fifth, and no holder can tell it from the survivor of a lost key.
Every scan therefore needs a finished round of the catalog. In a cell of 12, the fourth holder then misses a share too, and the listing fails as before. In a cell of 5, the 4 are a majority, which is the catalog's limit.
The first version accepted that: it omitted the key, and a listing of another namespace looked complete. Each answer now says whether its sender lacks a share that it once had, beside an unheard peer.
One such answer bars all partial scans, so the listing fails as it did before them. Ignoring only that node's scan was not enough, since 2 replacements beside it still make a page.
The bar holds in large cells too, because nothing shows how many nodes the restore has included. Replacements alone are no evidence of a restore, and still give a page.

A rebuilt node that still copies the catalog could scan with `may_overlook_keys`, so that listings survive 3 replacements in a row. That was not built: a page would then need only one holder with a
finished round, and that one can be corrupt.

## Reads

A restored node confirmed the status of its old record with the shares of the new version. It now forwards the read if only a higher version has 3 shares and a holder claims its settle certificate. It accepts only a higher version, so the loop ends.
It first waits for 3 such claims, all answers or 100 ms, since 2 corrupt holders could otherwise fail every read during a stalled refresh.
The first version demanded 3 claims. It still returned the old version if one of the 3 holders had missed the certificate, which a model review refused to accept as a limit.
A certificate in the poll's answer was rejected, because a poll carries no client request, and the record has the chain code.

## Guards

The changes only add keys at risk, except for isolated nodes.

- A key without a certificate counts if 3 holders, or all that answer, have failed to repair it. It then gets the same verdict as any other key, so 3 live shares clear it.
  The early return from the statuses stays, so an ordinary replacement inspects nothing, however many creations are in flight.
- A node with an unrecoverable key counted as unheard. Once the catalog made 4 restored holders report one, they and any dead node could be the 5 holders of an unknown key, so every replacement was refused.
  Such nodes now count as heard if every inspected node has its shares or a finished round, and the unheard ones are no majority of a cell. Argument: by K4, each of them then has a task for every key with a row.
  The holders of an overlooked key that answer are all among them, so they all report it as missing, and the first rule counts it. If none answers, the 5 are still unheard.
  Dropping the condition of a majority would be weaker than before: in a cell of 7, 4 restored nodes outvote the row of a key whose fifth holder is the dead node.
  A model review accepted it, with a residue: a key without a usable row is overlooked, as it was whenever no other key was unrecoverable.
- `can-stop` and `cluster status` treat a node without any link like a dead one, unless a key could then have no holder that answers. A node that reported no counts while isolated was rejected:
  the last survivor of a cell cannot tell itself from such a node, and its counts raise the alert. The metrics instead label the counts of a node that reaches at most half of its cell, which also covers a cut zone.
  A separate metric was rejected, because existing alert rules would then miss the last survivor. Two nodes that lack only their own link still both count a key. One of them could defer to the other if peers reported their links,
  but it would not know whether that one is recovering, so a key could be in no count, and 2 corrupt peers must not suppress an alert.
- A drained node that cannot erase still blocks a retirement, since it alone may know a key. The blocker now names the cause and the remedy.

## Changed tests

The directed tests' `read_statuses` applies the HTTP handler's `check_determined`, so their assertions are unchanged. The random listing accepts partial pages during the faults, and still requires each
confirmed key exactly once. V2's check skips the status `undetermined`. The final listing accepts no such page.

## A path that drops full-size packets

An idle link carries only small heartbeats. A node that received no full-size packet therefore counted as a verified holder, `can-stop` permitted a stop that depended on it, and then no ECDSA request signed.
Each link now writes 1,600 bytes of empty fragments before its first frame and every 10 s, so the node loses its links and counts as isolated. That costs 7.5 KB/s per node in a cell of 48, by calculation, and needs no new frame type.
Padding of 9 KB would also cover jumbo frames that exceed a path's limit only slightly. It was rejected, because a start would then put 420 KB on a slow link.
