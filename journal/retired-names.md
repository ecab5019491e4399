# Named keys from retired layouts

**Problem.** With the incarnation keys of the 5 holders that a name had in a retired layout, an adversary certifies a key of its own. Three of those nodes
then move it to the name's present holders, which vouch for it. Those see the same messages as when restored disks bring a genuine key back.

## The rule

A record is *unattested* on a node if it has a name, no active layout has its holders, and the node has none of these:

- an entry of that key ID;
- a row of the catalog;
- a verified certificate of a version whose holders an active layout has;
- the operators' status `enabled` for that key ID.

A node stores no share, prepared version, forwarding record or row from an unattested record. Its task stays `blocked` with the reason `key_unattested`.
That task reserves the name, makes listings name the key as unresolved, and sends requests by key ID to the retired holders.

## No foreign key gets the name

A name resolves only if 3 holders of an active layout vouch, so an honest one must have an entry. An entry starts in one of four ways.

| Path | Why the foreign key cannot take it |
|---|---|
| A creation or an import | It has 5 present dealers, or the operators' approval of the key ID |
| A resharing | `check_new_version` refuses an unattested parent. A parent with active holders needs 3 of those as dealers |
| A repair or a forwarding record after a query | `advance_task` refuses both while the task is unattested |
| A repair from inventories, by key or by range | Its 3 helpers are cell peers. See the first limit |

An honest node's row comes from its own entry, from the certificate of a key that it has found unrecoverable, or from 3 possible holders. The second source now skips
unattested records. So by induction no honest node has an entry or a row, and none attests the key to another.

**Limits.** Three corrupt nodes in 2 zones of the name's *present* cell can invent the row, as they can any row (K2). They have 3 shares of other keys there anyway.
An adversary that also has keys of all 5 holders in an *active* layout, for example of their fenced incarnations, can certify the missing version. It still needs the 3 retired nodes.

## No genuine key is lost, and none stops signing

The rule only refuses writes on nodes that have nothing of the key. It erases nothing. Former holders erase a share only after the new holders have a settled version, as before.

A genuine record has retired holders only after a restore, a salvage or a retirement with `--accept-key-loss`, since the retirement waits for every move. Then:

| State of the key's new cell | Result |
|---|---|
| It has the row: the key had moved there and 3 possible holders remember that, or the cell has not changed | The key moves again by itself, as before |
| It lacks the row: the key changed cells, and nearly all of the new cell is restored to before that | The key signs and is read by ID, on its former holders. Its name is reserved. A read by name fails with `unavailable`, and the move waits, until `key enable KEY_ID` |

The second case is the price, and no design avoids it: every honest disk and every message then equals those of the attack. A listing gives the key IDs.
A disabled key needs `key enable` and then `key disable` again. A restore of the whole cluster together with its cluster file makes the layout active, and needs neither.

## Rejected

| Option | Why not |
|---|---|
| Move the key, and mark it as unattested | The mark must survive repairs, so it belongs in the record, whose format is stored |
| Only rows of an active layout | A restore of a whole cell that has only grown would need the operators for each key |
| Only the operators' record | Likewise, after any restore of 3 new and 3 former holders. It would close the first limit |
| Any status as the approval | Disabling a suspicious key would admit it |
| Unnamed keys too | Their IDs prove their public keys, and no client looks them up by anything else |
