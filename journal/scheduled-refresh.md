# Scheduled refresh

## Where the age comes from

A version's number is the time of its dealing, certified by 5 holders (V7), and a listing returns it. So the schedule stores nothing. A creation's number is 1.

| Option for a key without a time | Result |
|---|---|
| Give a creation a time | Rejected. Released SDKs and the protocol take number 1 to mean a creation |
| The time at which a holder stored it | Rejected. It is unsigned, and a repair or a restore resets it |
| The start of the last pass that lacked the key | Rejected. It needs stored state, and a restored or imported key can be far older than its first listing |
| Unknown, and so due at once | Built. Each created key costs one more dealing |

A number that is over 30 s ahead is unknown too. Such a key is refreshed in each pass until that time has come, so it is never reported as younger than one pass.

## Where it runs

| Option | Result |
|---|---|
| Nodes start refreshes by themselves | Rejected. T4 needs a client's signature for a dealing, and one corrupt node could otherwise deal without end |
| A metric on each node | Not built. It needs a pass over all entries, or an index by time, on the event loop. It would also show the age without a schedule |
| A client, with the metric | Built. The metric is the present time minus the oldest dealing of the last complete pass, so it keeps growing if the process hangs. A second alert covers a missing or infinite metric |

## Pacing

Nodes already handle dealings after signing (R9). The schedule adds a fixed rate, 8 batches in flight, and a listing of at most 50 times that rate. It has no controller of its own.
We expected trouble from the triple seeds, since each refresh replaces 10 of them, and sends its key to the three-holder protocol for up to 4 s. That made no request late.

[Rolling upgrades](rolling-upgrades.md#at-the-load-of-the-brief) has the method and the figures. The schedule has not run on an overloaded cluster, or beside a zone's rebuild.
