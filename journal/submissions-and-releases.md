# Submission signatures and release compatibility

## Problem

A model review of 04cd142 posted abandoned proposal files to real nodes. One stopped 45 of 300 keys, and three gave spare hosts 3
shares of every key. Only the CLI checked L4 and T8, and `POST /v1/cluster` needs no credential. Another restarted an upgraded cluster
with the previous binary, which discarded the state that it could not parse: a revoked client signed.

## Making a proposal inert

| Option | Why not |
|---|---|
| Nodes compare an expiry with their clocks | History is old by nature, so peers would be exempt, and one corrupt node could spread any proposal |
| A credential for `POST /v1/cluster` | The same: gossip has none |
| Nodes repeat L4 and T8 | The answers differ between nodes and over time, so the valid changes would too |
| One operator signs the submission and its time (chosen) | It is verified alike from every source, without a clock. One operator can backdate |

An offline submission leaves that signature in a cluster file. The CLI therefore checks again whatever no reachable node has. It must
do so with the nodes' state and a second survey: under the file's state, the node that a pending approval fences is already unreachable.
It delivers through a client that lacks the withheld changes, because the SDK sends its whole state after a refusal.

## Where the header goes

Inside the change, the earlier Python SDK would have ignored it and kept working. But it saves only `body` and `approvals`, so it
would have stripped the submission signatures from a shared cluster file. Around the change, it fails without writing.

## One parser for nodes and clients

The first plan gave `ClusterState` a role: strict for nodes, lenient for clients. It is not needed. A change whose minimum node version
is not above this release must parse completely, for both. Any other is parsed leniently, and the node stops serving.

An adoption repeats the omitted records, and approvers compare their digest. That digest now covers the header, so the adoption
repeats the header too, as a record without effect. Embedding the body would have needed a second merge rule in each SDK.

## Narrowed permissions

The review proposed the revocation's step of 1,000,000 for every record that removes a grant. Then a narrowing and one more change from
an outdated file would outrank a revocation, which 04cd142 prevents. Narrowing adds 1,000. An outdated file that narrows and then changes the client again
still wins, if it reaches the nodes without the CLI's check. Records that name their predecessors would close that.

## The directory's format

Only the identity file's version rises, since every release reads it first and refuses another. Raising it only with the first new change
would allow a rollback until then, but every other new file would need the same care. It rises at the first start, after the shares
have loaded, so a release that refuses the store can still be rolled back.

## Versions that nodes report

A corrupt node can claim to be old. If that blocked every change, it could prevent its own fencing. So restrictions are refused only
when all reachable nodes are too old.
