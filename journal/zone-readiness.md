# A returning zone's way to readiness

## Problem

On 48 machines with 2 cores, at 6f5ce54e, a blank zone had its shares after 0.9 to 3.9 s and was ready after 8 to 20 s. Its machines were 45% idle meanwhile,
and the thread that builds the ECDSA setups used 6% of a core.

## Method

A temporary build printed each node's status every 20 ms, and each range's request, answers, check and write. The local runs shared their cores with compilers of a lower priority,
so their times are higher than on an idle machine, and only runs that alternated are compared. The simulator, whose jobs cost almost nothing, shows the waits alone.

**The limit.** A pair's setup takes about 30 ms without IFMA and 12 to 17 ms with it, of which the node with the higher ID has about 60%. A replacement has 47, so 0.35 to 0.85 s of one core.
Its 6,250 shares take 0.1 to 0.3 s more. A zone of 16 has 632 pairs: on one machine, 8 to 19 core-seconds.

## The waits

| Stage | It waited for | Change |
|---|---|---|
| First range | 25 ms after each further peer's answer, also of the blank nodes of its own zone | Once a peer has declined, only for peers that a key can need |
| Reports | The inventories of all responsive peers but one, or a tick. Blank peers answer last, and each new process voids their pages | Likewise. Each key still needs the inventories of 3 holders |
| First setup; the announcement that the shares are complete | The next tick, of up to 1 s | The recovery's inputs start a review within 5 ms |
| Seeds | Three batch delays of 200 ms | A round starts once the whole cell has answered the last. A budget keeps the mean rate at 5 rounds/s |
| Setups | A pause of 4 times each job's duration, in one slot with the refills of the reserves | Their own slot. The pause grows from 0 to that as the event loop's wait for a core grows from 0.2 to 0.8 ms |
| Setups | The catalog's copy, during which their thread waited up to 3 times as long as it ran | The copy yields to them, for at most 3 s after the last repair |

On saturated cores the pause is the old one, so this answers no delay with more work. While several layouts are active, nothing has changed.

## The work

A zone of 16 among 48 nodes, on 24 cores, requested 2,288 ranges and dismissed 48 helpers. Three changes together made that 425 ranges and 1 dismissal, in one run each:

- **Sparse selections were cut as if they had all keys.** The window admits a whole span before its first range is checked, so the estimate of the density came too late.
  The keys without an absent holder took 14 ranges of 70 keys, and so did each retry for one helper. The first estimate now follows from the selection.
- **A helper that lagged 200 ms was dismissed although its keys had no other.** Its answers were discarded, and it got the same keys again after two further ranges. It may now lag 800 ms while such keys are requested.
- **Each helper counted a range's keys on its event loop,** which was 13% of those loops' samples, all cache misses. It now estimates them, and the job charges the budget for any excess.

## Results

24 nodes in 3 zones with 30,000 keys on 16 cores, with `arithmetic = "library"` and 500 signatures/s. One zone is replaced. Seconds from the first start until the last node, in alternating runs:

| | 6f5ce54e | With all changes |
|---|---|---|
| Seeds | 0.59; 0.60; 0.58 | 0.23; 0.25; 0.20 |
| Shares reported | 0.94; 1.15; 0.92 | 1.07; 1.03; 1.00 |
| Ready with all peers | 4.7; 4.9; 4.0 | 1.7; 1.8; 1.7 |
| Catalog copied | 2.5; 2.6; 2.3 | 2.4; 2.4; 2.4 |
| Slowest signature, ms | 65; 47; 51 | 40; 44; 39 |

**The shares are no faster there.** All answers have arrived after 0.2 to 0.4 s, and the rest is the replacement's checks, on one thread of shared cores.

One replacement among 48 nodes with 60,000 keys, with IFMA and at 1,000 signatures/s, was ready after 0.69, 0.70 and 1.01 s instead of 3.9, 3.7 and 3.2 s.
**Its catalog was copied later,** after 1.4 to 1.8 s instead of 0.6 to 1.3 s. The slowest signatures took 52, 19 and 28 ms, against 24, 32 and 18.

The three zones of the cluster of 24, with 12,000 keys and 1,500 signatures/s, then restarted 2.5 s apart, in one run each. The old nodes were not yet ready with all peers when the next zone stopped,
requests waited for about 4,000 VOLEs, and the slowest took 439 ms. The new ones were ready after 0.9 to 1.1 s, requests waited for 8 VOLEs, and the slowest took 63 ms.

By themselves, with 48 nodes on 24 cores and one run each: the ticks, the seeds and the setups' pause made a zone ready after 3.5 s, and the ranges and the catalog's order after 2.7 s.
In the simulator, a zone of 4 among 12 nodes is ready after 36 ms, and has its seeds 4 to 10 ms after its last start.

### Separate machines

One run each on different hosts with IFMA, at 4,000 signatures/s. No request was late during the rebuild in the second.

| The zone's 16 nodes | 6f5ce54e | ba1d1eef | Target |
|---|---|---|---|
| Have their shares, s | 0.9 to 3.9 | 0.58 to 0.97 | **0.4, missed** |
| Are ready, s | 8 to 20 | 1.43 to 1.95 | **1.5, missed by the slower ones** |

A typical replacement then serves after 0.16 s, and stores its first share after 0.4 s. Until then its event loop waits for a core 2 to 3 times as long as it runs; we did not establish for what.
Its background thread then runs for about 0.2 s to check the shares and for 0.3 to 0.5 s to build the setups, and waits for a core for a third as long. So what remains is mostly work on one thread.

### One idle machine

32 EPYC cores without IFMA, at 6f5ce54e and 52a0d492, which also has other changes. The commits alternated.

| Scenario | | 6f5ce54e | 52a0d492 |
|---|---|---|---|
| `zone-rebuild-burst`, cut to 16 s, with keys dealt offline | Late | 1; 0; 0 | **16**; 0; 0 |
| | Shares, s | 2.8; 3.0; 2.3 | 2.6; 2.4; 2.8 |
| | Ready, s | 10.6; 10.3; 10.5 | 4.2; 4.0; 4.1 |
| `large/zone-restart` on 22 cores, with library arithmetic | Late; maximum, ms | 0; 153, 187, 133 | 0; 185, 191, 152 |
| `gray-failures/zone-faults-in-turn` | Late | Not run | 0; 0; 0 |
| | Shares, s | Not run | 2.75; 2.79; 2.49, of 3 allowed |
| | Ready, s | Not run | 4.9; 5.8; 5.1 |

In both failed runs, the first late request began within 40 ms of the zone's destruction, 4 s before its return. The times of the other 15 were not recorded.

## What failed, and wrong guesses

- **No pause after a job that took at most twice its CPU time.** It was built, and dropped after a look at the separate machines' scheduler statistics: there a background thread waits 1 to 3 times as long as it runs
  on a machine that is 45% idle. The event loop's wait was 60 to 150 µs there, and is what the pause protects.
- **A pause that is fixed when its job ends.** The first job queued behind the rebuild, and its pause then outlasted that load by about 0.6 s. A pause is now computed again every 50 ms.
- **Setups as soon as all ranges are requested.** At 200 kbit/s the rebuild took 49 s instead of 2.8, and on shared cores the last replacement's checks ended 0.3 s later. Only a pass that waits for absent helpers lets them start.
- **The tick had hidden a fault.** Without it, the setups started between the last range and the inventories that confirm it, and filled a slow link: 11.7 s instead of 2.8. Those inventories now count as part of the rebuild there.
- **Starting the pass while one peer has yet to answer.** Its keys then counted as urgent, and a silent helper was awaited for 800 ms instead of 200.

## What remains

The setups' arithmetic. One sender's scalar for all 128 base OTs would save about a fifth, by estimate, but changes the protocol. With IFMA, the hash to the curve is still scalar code.
A rebuilding node checks its ranges on one thread while other nodes recover too ([zone-loss.md](zone-loss.md)). A second one was not tried.
