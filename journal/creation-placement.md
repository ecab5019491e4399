# Creation around nodes that cannot deal

## Problem

The SDKs chose request IDs whose holders answered `/livez`. With 2 of 9 data volumes full, `key create --count 100` failed
after 53 keys and 81 s; with one link cut, after 98 keys and 31 s.

## Decision

Before a creation, the SDK reads `/v1/status` of its holders, at most once a second for each. It excludes a node that reports
a fault or is not serving, and a pair of nodes that both report the other as silent. It reads the statuses again while a
creation is failing, because a node finds a full disk only when a write fails. It also takes a new request ID once 3 holders
have answered `unavailable` and an eighth of the timeout has passed, which covers a holder that fails without saying so.

L2 forbids placement on another node's word. A node that lies about itself removes only holder sets that contain it, which it
could do by not answering. A link is excluded only if both ends agree. One of 3 holders is honest, so their refusals show a
real failure; a corrupt holder can cause one, but again only in a set that contains it.

## Options not taken

| Option | Reason |
|---|---|
| A header on every response | Built and removed. It needs no request, but cannot name a link, and a new connection has no response yet |
| A link is down if one end says so | After a pause of one node, its peers' reports would abandon creations that then finish, and leave surplus keys |
| Read statuses only after a failure | A stalled disk makes the first creation wait for the dealing's timeout |
| A new request ID after every `unavailable` | One node could steer placement, and a short outage would use up all 8 IDs |

The cost is one more round trip before the first creation of each second. It was not measured.
