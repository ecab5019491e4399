# One hot key on several cores

## Problem

With one ECDSA key at 7,500/s on machines with 2 cores, the event loop was at 100% while the pool had 38%. The loop parses HTTP, runs TLS and the
state machines, and also ran jobs for up to half of each paced turn.

## Options

Five nodes on an idle 32-core Zen 3, with 24,000 ECDSA requests/s for 4 s, nearly all on one key. Three alternating runs of about 96,000 requests.

| Variant | Median, ms | p99, ms | Late | CPU per signature, µs |
|---|---|---|---|---|
| Before | 152, 151, 130 | 5,068, 4,761, 505 | 11,668, 10,940, 1,269; some failed | 835 to 896 |
| No jobs on a loop that is over 70% busy: chosen | 119, 130, 72 | 1,760, 2,294, 133 | 2,081, 3,285, 0 | 855 to 883 |
| Also the API on its own thread: `api_thread` | 45, 46, 43 | 70, 72, 66 | 0, 0, 0 | 864 to 880 |

Each node then uses 4.2 cores, so the roofline for 8 cores is about 45,000/s. Higher rates were not run: the load generator shares the machine.
The last row is a prototype of the setting. It is off by default because a request then crosses threads twice, and a wake-up costs about 23 µs.

In `cost-ecdsa-three`, a pool that waits 2 ms instead of 0.5 ms before it adds a thread took 4,799, 4,393 and 4,536 µs against 5,090, 4,613 and 4,795.
Its median rose from 33 to 40 ms, and a node with 2 cores has no third thread to save. Not kept.

## Wrong guess

The first runs collapsed in every variant, with over half of the requests failed. We suspected the overload control, but four fifths of the attempts had used three
holders. The load began a moment after the cluster's first ECDSA key, probably before every holder had its triple seeds, and one failed attempt suspends
the five-holder protocol for 5 s. With the load starting 1.5 s later, 1% used three holders. A key that needs the five-holder protocol
for its rate is still overloaded for those 5 s after any failed attempt.
