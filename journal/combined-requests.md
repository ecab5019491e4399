# Combining the single requests of a busy client

## Problem

A Schnorr signature spends more on packets, wake-ups, HTTP and three checks of the client's signature than on its own arithmetic.
Batches of 32 had saved 31% on 7 nodes, so the target was 0.75 times the CPU of 04cd142. But most callers sign one item at a time,
and a batch has one deadline, a lower priority, and one response that waits for its slowest item.

## Roofline

Of 558 µs per Ed25519 signature on 12 nodes, combining can reach authorization (37 µs), HTTP and JSON (55), and the client's fifth of
TLS, system calls and wake-ups (25). That is 21% for groups of unlimited size. The other four fifths are frames between nodes, which share a packet only
if two requests have the same signers. On 48 nodes at 30,000/s, 2 ms collect 60 requests, which need about 18 coordinators. So 25% is out of reach
there without a wait that exceeds the latency itself.

## Options

Ed25519 with Zipf keys on Zen 5. The variants of a row ran at the same time, once.

| Option | Result |
|---|---|
| One signature for all calls of 2 ms, routing to nodes that already get a packet, and one HTTP/2 stream per call: chosen | 7 nodes, 7,000/s: 574 to 534 µs, with the same median of 17 ms, and 14% less CPU in the client. 24 nodes, 12,000/s: 803 to 755 µs, and a median of 10.0 ms instead of 8.4 |
| One cache of valid signatures for the HTTP handlers and the signers: chosen | The row above lacks it, so a coordinator still verified each call. Not measured by itself; at most a third of the 37 µs |
| Waits of 1 and 4 ms | The only run saturated the machine, and decided nothing |
| The existing batch route | Not built: one slow item delays the others |
| One stream per group, with a streamed response | Not built. It can save about 6% more, but the server charges, limits and drains only complete responses |

Separate streams give each call its deadline, hints and cancellation without new code. Nodes told a batch by its Merkle proof and queued by signature,
so the hint `combined` was needed twice: for the priority, and for a turn of its own. A false hint only reorders that client's own requests.

Routing first reused the batch rule, which joins any group at one of the key's holders. That would send other keys to the overloaded holders of a
hot key, so a packet now costs as much as 8 requests in flight, within the usual ranking.

## Allocations

A sample of every 211th allocation found 190 allocations and 96 KB per Ed25519 signature. Half of the bytes were short lists of points, aligned to 64 bytes, for
which glibc has no fast path. Most are now on the stack, and a point has the alignment of `malloc`. The gain was not measured by itself; replacing the whole allocator
had gained 2 to 6%. No other caller has more than 7 KB.
