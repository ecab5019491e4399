# Seeds of imported and named keys

L2 admits one key per seed, and the seed selects the holders. Import wants it for "one key ID per public key" (I3), and names want it
for "one key per name" (I4). A named import has only one seed.

## Decision

| Key | Seed |
|---|---|
| Created without a name | `hash(client, request ID)`, as before |
| With a name, created or imported | `hash(namespace, name)` |
| Imported without a name | `hash(curve, public key without its sign)` |
| Restored into its own cluster | Its old seed, proved by its settle certificate |

Each hash has its own label. The fingerprint covers the cluster ID, so the seeds need not. The descriptor gains optional *attributes*: the name, the flag `imported`, and the depth, parent fingerprint
and child number of an imported xpub. The key ID's fingerprint covers them under a new label, and a key ID is valid only if its seed
follows the table. So a key ID proves its name and its origin, and repair, moves and listings carry both without new code. A descriptor
without attributes keeps its key ID, its stored bytes and its allocation size. `create` accepts only a key without attributes.

| Option | Result |
|---|---|
| A directory of names in the cluster state | One approval per customer, and a state that grows with the keys |
| A second object at the name's seed that points to the key | Two settlements that must be atomic, and twice the entries to repair |
| A hash of every imported public key in the cluster state | 2 MB for 60,000 keys, in every client, for good |
| The name wins the seed, and the CLI checks the public keys | Chosen |

**Limit of I3.** The nodes enforce "one public key is imported once" only among keys without a name. `import propose` and `import run`
refuse a public key that occurs twice in a manifest, or that a listing shows under another key ID. That also covers keys that this
cluster created. It misses a destroyed named key and two imports that run at once. A second import needs the operator quorum, which can
lift any status or policy, and the source, which is the key. So the rule prevents mistakes, and a bypass gains no power.

## Attempts of one import

The operators approve the Merkle root of the *key IDs*. A key ID depends on the manifest entry and on the record's creation layout, so
all attempts have one key ID, and compete as versions with number 1. A new proposal of the same manifest reuses the creation layout.

An import makes every check of a creation: the seed's history, the votes of the holders in older layouts, and the end of the seed's
other participations when it prepares. There is one exception: an entry of the *same key ID* without a settled version does not block
a recipient. So an abandoned attempt does not block its key. The limit on unsettled versions applies as for a refresh. A voter makes no
exception, so an abandoned attempt on a former holder delays the key until that layout is retired, which it does not block.

**A first design gave two keys for one name.** Its recipients stored the sum of the outside dealings. A corrupt coordinator can replay those,
so holder 1 could prepare creation B, drop it and prepare import A, while holder 2 did the reverse. Both then have certificates, and two
corrupt helpers complete both. L2's argument needs two properties that the commitment round gives a creation: nobody prepares before all
honest holders have joined, and a record belongs to one participation of each. So in an import each recipient sends a fresh nonce in that
round, and adds `r1·x + r2·x²` to the polynomial, with `r1, r2 = hash(dealing ID, the 5 nonces)`. The dealing ID covers the outside
dealings, so a dealer cannot cancel the term. All honest holders then prepare any two certified records of a seed in the same order, and
have all dropped the earlier one, uncommitted, unless it has the same key ID.

## Restore

A restore into the key's own cluster makes no seed check, because the settle certificate shows that the key has won its seed. Its change
adds a layout, so its version outranks every surviving one. Its number is one more than the certificate's. A holder refuses it if it has a
settled version or a committed refresh in that layout or a later one, so a replay cannot undo a refresh. It also refuses a key that is destroyed or could sign.

## Names

`get_or_create_key` reads the name, and creates it after `key_not_found`. The creation is an ordinary one with the name's seed, so L2
holds across clients, credentials and layouts. It cannot avoid a holder that is down. A destroyed key keeps its name for good.

A key ID proves its name, but a name does not prove a key ID. The fenced or retired nodes that once would have held a seed can certify a key
of their own for it. So a client accepts a key for a name only if the *current* incarnations
of 3 of its holders in one active layout vouch for it: by their signatures in the certificate, or by their own answers on their own connections.

An abandoned creation (3 of 30,000 simulated runs) blocks its name, because its shares can be the last ones of a confirmed key.

| Option | Result |
|---|---|
| The client moves to a second seed after `creation_conflict` | One corrupt coordinator can send that error, and so cause two keys |
| Holders ignore a creation that they see as abandoned | Two corrupt holders and one honest drop make it look so, and revive it later |
| The operators release the name with a record, which selects a second seed | Safe, and needs only a further attribute. Not built |

The loss of all 5 holders' disks frees a name. Restore the lost keys before clients create names again.

## What a model review of this design found

| Fault | Fix |
|---|---|
| The restore was refused only after a *settled* version. A coordinator that withheld the settle certificate of a refresh could undo it (V7) | A committed refresh counts too |
| A name that was created again before its restore had two keys, and a read returned the higher key ID | The read is a conflict that has both IDs. Refusing the restore would lose funds |
| A second import of a key that had lost all 5 disks has number 1, so a salvaged older version erased it | A salvage replaces an imported key's settled share only on request. Guarding only version 1 missed a second import that had been refreshed |
| A name brought back a key that had been imported without one and disabled | The holders also check the status of the public key's seed |

The random simulation then found that a coordinator gave a final conflict for a rival that was only prepared. Only a settled rival is final for an import.
