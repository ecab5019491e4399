# Growth under load, and 1,000 nodes

**Problem.** `scenarios/large/growth.toml` adds 48 nodes to 48 on one machine, and 133,382 requests were late.

Unless a row says otherwise, a figure is one run on 22 cores of a shared Intel Xeon with IFMA, without LTO and with the stores in tmpfs. The scenario was scaled to those cores: 2,800 signatures/s
for 26 s (18 s in two runs), keys dealt offline, and the drain at 22 s. The signing code changed between the runs, so the rows are no controlled comparison, and a collapse is partly chance.

## Where the CPU went

Signing needed 6.5 to 8.5 of the 22 cores. The rest, from `perf` and from frame counts by kind:

| Cause | Cost | Change |
|---|---|---|
| Moves at the default 50 per node and second | About 15 ms each, so 36 cores. The profile is flat: 130 messages, 100 signature checks (2 ms), 15 writes | The throttle |
| Surplus VOLEs, which three-holder fallbacks earn | 304,000 of 380,000 VOLEs, 8 GB | The throttle |
| Catalog passes. Links to the other cell counted as missed announcements, and each step asks 47 peers | Up to 3 cores on its thread, and 35,000 frames/s | Only cell peers count. Without spare cores, a step per second |
| The catalog's scan after a layout change | 7 core-seconds, mostly `select_holders` | `Placement::is_holder` stops at 2 higher scores in the node's zone |
| A new holder forwarded to the 4 other new holders first | 94,529 needless forwards for 45,485 requests | The older layout comes first: 6,336 for 28,246 |
| 128 SDK instances dialed 48 nodes at once, with requests waiting, and redialed | About 18,000 handshakes for 6,144 connections | One dial per 500 ms, while former holders forward |
| The added nodes dialed each other from both ends, and the first 100 moves opened 1,500 links | 6 core-seconds within 2 s | First dials are spread over 50 ms per peer. A move pays one unit of its rate per missing link |
| rustls generated a P-384 key share that no server selects | A quarter of the client's handshake | X25519 is the second group |
| A rebuilt node lacks every key, so its peers took each unmoved key for moved, and asked 9 holders | About 100,000 queries, by calculation | A page with `may_lack_keys` opens no such task |
| A change was pushed on all 48 links to the other cell | 5,000 frames/s for 2 s | To 6 of them |
| ECDSA setups and seeds of the new cell | 30 core-seconds, on background threads | None: they caused no late request |

**The omitted query** only discovers a missed move, and erases nothing by itself. The pages of the other 3 holders, the peer's next pull, a failed move and a retirement still cause it.
Until then the key counts as awaiting a move, so L4 refuses the retirement. A second model reviewer read this argument.

## The throttle

Background threads have a low priority, and the event loop runs background work in slices. That protects a node's own signing. But over half of a move runs on event loops,
so it competes as an equal with other processes on the same cores, including the clients. Once the cores are saturated, hedges, three-holder fallbacks and redials keep them so.

| Signal | Verdict |
|---|---|
| Signing latency above its minimum, as in LEDBAT | The minimum depends on scheme and key, and hedges start at 20 ms. Not built |
| Lateness of timers | 1 to 2 ms of rounding hide the range that matters. Not built |
| The loop's mean wait for a core, from `schedstat`: chosen | 0 to 3 µs at 30% utilization, 20 to 60 at 60 to 70%, 250 to 3,000 at saturation |

Every 50 ms the level rises by 1/160, or falls by up to a half while the smoothed wait exceeds 100 µs. It starts at its minimum of 1/32 after a layout change, and has no effect on a node that has not signed for 2 s.
Wrong guess: a limit of 400 µs. The scheduler favors threads that sleep, so the loops saw only 300 µs while the load generator starved.

Not built: a duty cycle for all background slices in the driver, which needs no call sites. 96 nodes would need about 2% each, which stalls rebuilds and lets queries time out.

Wrong guess: a fixed minimum. On a host with a load average of 250, a model tester's 7 nodes stayed at 1/32 and moved 12 keys/s. So after 8 s without a short wait, the minimum rises to 3/8 within 8 s.
That can prolong a collapse which has lasted as long. None of the runs in the table below had this rule.

**Cost.** Where other programs keep the cores busy for good, moves run at 3/8 of their rate under signing load, and no surplus VOLEs are computed. The reserve is not throttled, and neither are repairs and setups.
The throttle has not run on separate machines.

## Runs

| State | Late or failed | Where |
|---|---|---|
| Before | 71,983 of 72,918 | From the addition on |
| Throttle at 400 µs, order of forwards | 36,612 of 50,474 | From the SDKs' update on |
| 150 µs, paced SDK dials, only cell peers hurry the catalog | 1,856 of 50,474; 3,422 of 44,805 | The replacement |
| 100 µs, no query per unmoved key | 65,485 of 72,918, with 15 s of steal time | From the addition on |
| Spread dials, no P-384 | 34,643 | From the first moves to 17 s |
| A catalog step per second | 2,484 | The first moves |
| Moves pay for links, and start at different times | 459, at most 462 ms | The replacement: a delay of 10 ms still made each SDK dial all new holders |
| No such dial, shared node maps | 10,804, with 6 s of steal time | 1 at the replacement. A stall at the drain moved ECDSA to three holders, whose pools then took 7 cores |

Growth from 48 to 65 nodes, with the same load and lost disks for 18 s, had no late request (at most 137 ms). It took 16,073 dealings for 15,544 keys, and the added nodes' part is 15,692.
`layout-changes.toml` (8 cores) and `large/three-cells.toml` (keys dealt offline) passed one run each, with at most 21 and 136 ms.
In the last run of the table, the audit logs had 33,558 dealings for 33,159 keys. Half of the keys and the drained node's part of the rest are 33,125.

The unscaled scenario ran twice with the changes of the row of 459, but with the earlier SDK and arithmetic, on an otherwise idle AMD EPYC with 32 cores and without IFMA. No request was late until the replacement at 13 s (at most 138 ms).
Then it collapsed, with 90,953 and 91,434 late or failed.

At 4932b60a, such a machine had a contended host. One run was ended after 150 s without a result (1,503 s of waiting for the host's cores). The other, with 143 s of steal time during the load,
collapsed from the addition on: 134,560 of 144,101 requests were late or failed. **So the target is missed, and the final code has no run on a quiet machine.** The throttle does not see steal time, and its rising minimum may have prolonged that collapse.

That run also had 34 alarms, the first of them `peer_misbehaved`. The run before all changes had 55; the cause was [a forced layout](bugs/forced-layout-caused-false-alarms.md).

## The collapse at the replacement

Wrong guess: a stall at the layout change. At full size on an idle EPYC with 32 cores and without IFMA, no request takes over 140 ms until the replacement at 13 s. Within that second the median rises to 0.3 to 1.1 s.

The scaled scenario has half of the keys and of the rate on 16 cores of a shared EPYC, with all 96 nodes, and ends at 17 s. With IFMA and 36 s it collapsed once, under 21 s of steal time; two shorter runs passed, with at most 277 and 110 ms.
With `arithmetic = "adx"` it collapses at the replacement, as at full size. Its profile, in cores, aligned with the load by the certificate checks:

| Threads | The 5 s before the replacement | 1 to 3 s after it |
|---|---|---|
| Event loops | 7.0 | 10.2 |
| Background threads: before, mostly the new cell's 1,128 ECDSA setups | 4.8 | 1.7 |
| Load generator | 0.8 | 1.2 |
| All, of 16 | 13.9 | 15.4 |

The two approvals themselves cost about 0.5 core-seconds of certificate checks. The rest of the rise is flat: HTTP/2, TLS writes, page faults and request checks, which fits the hedges and new connections of the SDKs.
The throttle should have left 30% of the cores idle for such a burst. It had stopped the moves (node 60 had 10 shares), but setups escaped it. **Their pause now follows the throttle while several layouts are active.**

| Late or failed | Without that rule | With it |
|---|---|---|
| Scaled, of 33,908; alternating, one executable | 6,722; 6,470 | 0 (at most 241 ms); 5 (330 ms) |
| Full size, of 144,101; one executable | No result within 110 s, with 60 s of waiting for the host | 18,028, from 13 to 19 s; none failed |
| Full size, before [the planner's changes](signing-congestion.md) too | 90,905, to the end of the run | |

**Cost.** At full size, the replaced node of the new cell was ready after 42 s; in the collapsed run, after 27 s. A request that needs a missing setup still expedites it.

**The addition** costs about 16 core-seconds within 2.8 s, with IFMA: 2.4 for handshakes, 1.1 for the catalog's scans, and 1.3 for parsing and verifying cluster files and changes. Most of the rest is flat.
One part was not: a blank node's range pass polled every millisecond until half of its peers had linked. Its timer took 0.9 core-seconds besides up to 48,000 wake-ups per second. Without expected keys it now polls every 50 ms; that gain was not timed.

**Roofline.** Signing needs about 10 of the 32 cores. The two replacements need about 6 core-seconds, by estimate: 6,200 shares, 94 setups of about 40 ms and 2 certificates on 96 nodes and 128 SDKs. So the cores would suffice for no late request.
**The target is missed.** What stands in the way is the 5 s after the replacement, in which all requests are slow although only 6% of the first ECDSA attempts use three holders. That run has no profile, so its cause is unknown.

## Heartbeats

Each link carried a heartbeat and an inventory summary per second, 47 packets each way per node.

| Option | Verdict |
|---|---|
| Ticks aligned within a cell, to share wake-ups | Keeps all packets, and makes the nodes of one machine busy at once |
| Heartbeats only on idle links | No gain when idle. Under load, every last response would need an acknowledgement |
| A period of up to 4 s, and a timeout from the first unanswered request: chosen | 12 packets per node and second. Requests have answers anyway, so they add none |

An erasure needs answers of the last 5 s, which bounds the period. A silent peer without requests is noticed after up to 5.5 s instead of 2.5 s.

Two idle clusters of 48 nodes ran side by side on 5 cores, with the harness's scrapes. In three windows of 10 s, a node used 6.3, 7.3 and 7.2 ms per second before, and 3.6, 4.6 and 4.5 after, with 2.3 times fewer TCP segments.
**That misses the goal of a several-fold cut.** A catalog pass every 10 s now has almost as many packets as the heartbeats, and the tick, the status log and the scrub are unchanged.

## 1,000 nodes

`large/thousand-nodes-mix.toml` on that EPYC, one run, in about 50 GB: 5,703 µs per signature with all its faults, against 5,487 in `large/one-cell-mix.toml`.
39,511 of 119,809 requests were late, by up to 2.5 s: in the first 3 s of the load, for a cause that was not examined, and for 3 to 4 s after each operator change. The changes took 2.8 and 1.8 s.
Between them the median was 3 to 4 ms.

With 500 nodes, the first change cost each node about 11 ms. That entry lists the whole history, so each node parses and stores it again. Each received copy of a change also cloned and freed five maps with an entry per node;
copies of the state now share them. With 500 nodes, 50,000 keys and 1,200 signatures/s on the 22 cores, the first change then took 0.30 s with no late request (at most 245 ms), and the second 0.21 s (105 ms).
Before, under a heavier profiler, the first took 0.57 s, and 61 requests were late.
A run of 1,000 nodes at 4932b60a, on the contended host, was ended after 215 s without a result.

### What a change costs a node

From call graphs of 500 nodes at 200 signatures/s on 16 cores with IFMA, less the same time without a change. Each is µs per node:

| Work | First change | A later one | Now |
|---|---|---|---|
| Signatures: 39 votes, the operators' twice, and the voters' checks | 1,430 | 1,290 | Unchanged. A batch with our subgroup check gains nothing for 39 different keys, by its operation count |
| Parsing the change with all nodes again, because entry 0 lists it | 1,060 | | Removed |
| Rewriting the stored base, because the process had not written yet | 1,010 | | Removed |
| Selecting the voters from all members | | 170 | Kept with the layout |
| HTTP, gossip, the append and wake-ups | about 2,500 | about 2,200 | Unchanged; flat |

The three removed parts grow with the node count. Their gains were not timed by themselves. Full size, on an idle EPYC without IFMA, one run each:

| Code | Late of 119,809 | Slowest | Enrollment; revocation | CPU per signature |
|---|---|---|---|---|
| With those changes | 16,905 | 1.1 s | 1.0; 1.9 s | 5,068 µs, and 5,148 in `one-cell-mix` |
| Also with the planner's and the SDK's later changes | 20,364 | 1.9 s | 1.1; 2.0 s | 5,164 µs |

The targets for the CPU and for a change (1,969 ms at most) are met. **The target of no late request is missed.** The second run had 1,040 in the first second of the load, whose cause is still not examined,
3,837 at the enrollment, 3,715 at the revocation and 11,772 at the 3 replacements. Its rebuilds took 3.5 to 3.7 s against 2.0 s in the first, and the limit is 2 s.

**Roofline.** Each node must verify 42 signatures and store the change: about 2.5 ms without IFMA, by estimate. With 31 nodes per core and 11 cores idle, that alone saturates the machine for 0.23 s, and a signature waits in several run queues.
On separate machines it is a pause of 3 ms. Not built: spreading a change over the cells for a second. The submitter, the pushes and the heartbeats' tags would each need a delay, which would slow every revocation for the sake of one machine.
