# Safety checks that stopped signing

Model reviews of 04cd142 on real nodes found that several protections turned a fault common to all nodes into an outage.

## A stalled audit log

A node refused to sign once an event had been pending for 3 s. With `fsync` blocked for 15 s on 5 nodes, p99 was 9,264 ms;
0.1.0 had a maximum of 9.2 ms. The wrong guess was that a stall hits one node, whose peers then sign without it.

A stall is now an announced fault that only changes the choice of signers, and the backlog's existing bound stops signing. A
write error other than a full volume counts as a stall, since a storage failover produces both. The cost is that a crash
during a stall loses up to 32,768 events instead of 3 s of them. A log that has never opened still refuses: otherwise a missing
mount would lose that many at every restart. In the same 15 s stall, on a busy machine, no request failed and the maximum was 124 ms.

Repair does not wait for the log, so its events could fill that backlog. Slowing repair instead would make it depend on the audit
volume (R10). They have their own bound.

## The open audit file in memory

The node kept all of the open file, up to 16 MiB, to write it again after another process changes it (D2).

| Option | Result |
|---|---|
| Keep only unsynced lines | A truncation, as by `logrotate`, would lose up to 16 MiB of signed events. The open descriptor covers only a removal |
| A second, unlinked file | Doubles the writes, and needs space on a full volume |
| Smaller files | A configured `max_file_count` would then delete more |
| **Compress synced lines in memory** | Chosen. It keeps the guarantee with at most a third of the bytes |

The others were rejected by reasoning. After 165,000 signatures in 110 s on 5 nodes (one run each), a node's anonymous resident
memory was 47 to 48 MB before and 24 to 26 MB after, from 5 MB at the start.

## Links that cannot be renewed

A link closed after an hour. When new connections failed and established ones worked, the cluster was healthy at 59.5 minutes and
did not sign 40 s later. The link now stays. An overdue renewal is a property of the peer's entry in the status, not a `NodeFault`:
one corrupt peer could cause it on every node, and faults make a node unready and keep new keys off it.

## A clock step

`invalid_expiry` was final until the node had noticed its wrong clock, up to 2 s after a step or a start. Distrusting the clock for
a time after a jump would add a timer and miss the start. Instead the node keeps each peer's wall clock against its own monotonic
clock, which a step does not move. The error is final only if at least 2 responsive peers, and most of them, would give it too.

## Readiness during an outage

A restarted node stayed unready while 2 holders of a half-refreshed key were down, because it could not complete its recovery. The
first test of this passed on the old code: the node must have missed the commit, or its inventory equals its peers' and
readiness latches before the key is examined. A start now needs only the settled shares that the responsive peers show.
