# The audit volume

## Problem

In 0.1.0 every log grew by 11 GB a day at the design load, so all volumes filled on the same day, and a full volume also stopped
repair. Only refusals and one kind of alarm had a limit, of 100 a second, which still let an anonymous client add 3.5 GB a day. One
holder's repeated repair requests wrote 100,000 events in 5 s, or 25 GB an hour, on each peer.

## Bounding the events

| Option | Result |
|---|---|
| One more counter per kind of event | Rejected: the next kind is unbounded again, and a limit on `signed` lets a flood of replays hide a real signature |
| Log each (requester, version, helper set) once | Covers repair only, and still allows 3 lines per version and process |
| Refuse the repeated request | Rejected: hedges and honest repair retries repeat too, and R1 relies on helpers without sessions |
| Filter on the audit thread | Rejected: a flood would fill the queue in front of it, which stops signing |
| **A new cause is always logged; the rest spends a budget per source** | Chosen. A match without a wildcard makes each new kind of event choose |

A cause is what entitles to a line: a client's item until its expiry, or one repair or dealing per day. It takes 24 bytes until it
expires, so the set is bounded by the signing rate times 5 minutes. The budget is 100 events and then one per 10 s. A refusal comes
before the signature check, so a flood can push an honest client's refusals with the same code into the summary. Repeated repair
requests raise no alarm, because a blocked honest repair repeats them too.

## Repair

Letting repair use the reserve of 256 MiB would cover a full volume, but not a stalled, read-only or missing one. Instead the log is
opened on its thread, and repair events wait in memory. The price is that a node which stops before its log works loses them.

The first version counted the log as unavailable until it was open. Every node then logged a fault at every start. The limit on
the age of pending work covers that interval as it does any other.

## Size and forecast

Signatures with a different key each compress to less than a third with Zstandard level 1; a test pins that. Most of the rest is
hashes and IDs, which no level can shrink. gzip was not tried.

The old alert extrapolated the volume's free space, and fired within 5 minutes on every node with a shared disk. The forecast now
divides the free space by the log's own growth. Preflight has no history, so it assumes the design load unless told otherwise.

## A file that changes under the node

Copying from the open descriptor restores a removed file, but not a truncated one. Keeping the open file in memory restores both,
for up to 16 MiB, and replaces the separate buffer of unsynced lines.
