# When a coordinator hedges

## Problem

Two of a key's holders can be silent or lie, and the request must still end within 300 ms. ECDSA needs 2 round trips, so
with 40 to 60 ms between zones there is time for one or two detours. A short timeout wastes attempts, and under overload
the waste feeds itself.

Unless a figure says otherwise, it comes from the former example `hedging`, now a test in `crates/keymend-sim/tests/signing`: production nodes in virtual
time, 1,500 requests at 500/s on one key, one seed. "2 silent" pauses two holders in the middle of the run.

## Fixed or adaptive delay

The variants are in the commit "Measure fixed hedge delays". Each cell is the maximum latency of ECDSA in ms, then the
attempts per request.

| Case | Fixed 20 ms | Fixed 80 ms | Round trip + 20 ms | Round trip + adaptive 20 to 60 ms |
|---|---|---|---|---|
| Local, 2 silent | 23, 1.00 | 83, 1.00 | 24, 1.00 | 24, 1.00 |
| 40 ms, 2 silent | 264, 1.19 | 211, 1.03 | 192, 1.04 | 193, 1.04 |
| 60 ms, 2 silent | 344, 1.22 | 272, 1.06 | 272, 1.05 | 275, 1.05 |
| 150 ms, healthy | 328, 1.18 | 308, 1.17 | 308, 1.00 | 308, 1.00 |
| Local, up to 25 ms of jitter per frame (Ed25519) | 61, 1.18 | 51, 1.00 | 54, 1.18 | 58, 1.01 |

The adaptive delay stays: it is the only one without a bad case. Most of its gain comes from following the round trip.
The adaptive margin gains no latency; it only saves attempts on a noisy machine. A fixed 80 ms would be adequate up to a
round trip of 60 ms, at the price of 60 ms on every local fault. The value 1.18 is the hedge budget running dry (64 per
coordinator, then 5%). A delay that is too short is then *slower*, because no token is left for the real fault.

The first version of this experiment also fixed the threshold of silence. With a threshold below the round trip, every
peer was always silent and nothing signed. That said nothing about hedging, so the table varies only the attempt timeout.

## What shortened the tail

Maximum latency with 2 silent holders, in ms. Each row adds one change to the row above.

| Change | Ed25519, 40 ms | ECDSA, 40 ms | Ed25519, 60 ms | ECDSA, 60 ms |
|---|---|---|---|---|
| Start | 191 | 245 | 284 | 340 |
| A timeout is no longer a latency sample | 169 | 214 | 160 | 304 |
| A message in transit does not answer later requests | 107 | 193 | 160 | 275 |
| The changes of [regions.md](regions.md) | 108 | 195 | 155 | 292 |

Both gains undo wrong guesses:

- A timeout was recorded as a slow response, to rank the peer lower. It also raised that peer's margin from 20 to 60 ms,
  so the next request waited longer for a peer that was already suspect. A timeout now only marks the peer as suspect.
- Any message counted as proof of life. After a cut, messages keep arriving for half a round trip, and they erased the
  evidence of the requests sent meanwhile.

The last row is 17 ms worse for ECDSA at 60 ms. With one seed, we did not separate that from chance.

## Two findings from `zone-loss.toml`

The first run passed with a maximum of 293 ms, on a shared machine. Its slow requests fell in two groups.

- **During the rebuild (293 ms).** Replacements were chosen as signers and refused the keys that they had not repaired,
  at a round trip each. Probe answers now say whether a node's recovery is complete.
- **At the partition (283 ms).** The client hedged against a silent coordinator, and the new coordinator chose that same
  node as a signer. No timeout can tell it in time. The holders did see the first attempt, though, so a repeated request ID
  now ranks the first coordinator and its zone last. A hint from the client would be more direct, but needs a field in
  every SDK.

Two later runs had maxima of 237 and 239 ms outside the recovery, and **both failed during the rebuild**, with 1,254 late
requests (maximum 1,029 ms) and with 1 (308 ms). Other programs used 1,056 and 1,060 of the machine's 1,440 CPU-seconds in
them. While the 6 nodes rebuilt, the median of ECDSA in the second run rose from 90 to about 150 ms. We did not separate CPU
contention from the 40 ms that a replacement adds when a client uses it as its entry node, so the gain of the first change
is not established on real processes.

## Overload

Six nodes pinned to 2 cores of the shared machine, 4 s of load, 3 alternating runs. The lower rate is about the peak.

| Scheme | Offered per second | Signatures | CPU per signature, µs |
|---|---|---|---|
| Ed25519 | 5,000 | 20,233; 20,134; 20,233 | 329; 357; 387 |
| Ed25519 | 10,000 | 22,330; 15,088; 19,387 | 378; 506; 444 |
| ECDSA | 900 | 2,791; 3,409; 3,578 | 2,967; 2,358; 2,490 |
| ECDSA | 1,800 | 3,483; 3,301; 3,355 | 2,547; 2,672; 2,656 |

At twice the rate, ECDSA kept 94 to 125% of its signatures and Ed25519 75 to 110%, so Ed25519 missed the target of 90% in one
run. The counts include the queues draining after the load. An Ed25519 signature is so cheap that handling the refused
requests and their retries is the likely cost.

## Choices made without a measurement

- **The coordinator always signs.** Its round 1 travels with the proposal, and it sees at once whose round 1 is missing.
  Clients spread a hot key over coordinators, so nothing is lost for load balancing.
- **A FROST coordinator computes its share last**, in the job that aggregates. That is one job fewer, and an abandoned
  attempt costs it no curve arithmetic. It adds one package computation to the latency.
- **Nonce commitments travel in their own message**, at least 8 at a time, not inside each response. A refill that is tied
  to responses stops exactly when the pool is empty.
