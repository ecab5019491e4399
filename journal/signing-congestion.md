# Congestion, restarts and the choice of the ECDSA protocol

## Problem

`cluster-kill`, `zone-rebuild-burst` and an upgrade by zone had late requests. We suspected one metastable state: a stall moves ECDSA to three holders, whose cost
prolongs the stall. A temporary build logged each attempt with the reason that ruled out five holders, and a script sampled each thread's CPU time.
The traces are from 16 Zen 5 cores beside other programs. They locate causes; repeated runs there differed by up to 3,000 late requests.

## Causes and changes

| Evidence | Cause | Change | Its effect, in one trace each |
|---|---|---|---|
| 8 s after a restart of all nodes, requests still lacked triple seeds, and 1,800 attempts per half second were refused for a missing setup | A subscription waited for a tick. The job that samples seeds, of about 1 ms, then waited behind seconds of setup jobs, which the lack of seeds had expedited | A new link subscribes at once, and that job has the signing priority | Seeds 1 s after the first links. With the last row, 2,838 late became 543 |
| Then 150 to 460 first attempts per half second used three holders | A call that began in the outage, or was hedged under congestion, names a silent node, and any suspect ruled out five holders | The hint is ignored for a late call, and under congestion for a node that has sent a message since | At most 57; with the next row, 543 late became 0 |
| When a zone restarted, hedges added 38% to the first three-holder attempts, just as the cores saturated | A scheduler delays a few processes at a time. Each looks like a slow signer beside prompt ones, so response times cannot show that the delay is shared | 90 times the event loop's mean wait for a core counts as congestion, up to 150 ms | 1,239 hedges became 31 |
| 1,800 requests waited 2 s for setups, and held their windows, although the seeds had arrived | The penalty for a missing setup also ruled out five holders | It counts only among three | 16 such failures; the backlog ended 0.5 s earlier |
| During a burst, 85% of ECDSA used three holders until the rebuild's end | A recovering holder ruled out five, even for keys that it had repaired | Five holders try it. It costs a round trip for each key that it lacks | 6,664 late against 7,961, on overloaded cores, which is within the noise |

The three-holder sample of 1 in 1,000 requests is now a cost, so it takes only ready signers.

| Median wait for a core, µs | 49 | 211 | 577 | 817 | 2,359 | 5,134 |
|---|---|---|---|---|---|---|
| Slowest five-holder session in that half second, ms | 6 | 20 | 68 | 88 | 114 | 346 |

A factor of 45 left 500 three-holder hedges and 2,623 late requests, where 90 left about 20 and 991. Its price: in the simulator, two silent holders
on saturated cores take up to 127 ms instead of about 40.

## Results

An idle 32-core EPYC without IFMA; the commits alternated. The change is eff08722. "Zone restart" is `scenarios/large/zone-restart.toml` on 22 cores with `arithmetic = "library"`.

| Scenario | Late at 4e8bd5df | Late with the change |
|---|---|---|
| `large/cluster-kill` | 1,014; 319; 976 | 0; 0; **180** |
| Zone restart | 1,290; 54; 227 | 0; 0; **280** |
| `zone-rebuild-burst` | Not run; 1,060 at an earlier commit | 0, with a maximum of 295 ms |
| `zone-faults-in-turn` | Not run; 0 at an earlier commit | **2**; see the subtraction below |

Without the subtraction, at 79dbac28 and on such a machine, `zone-faults-in-turn` and `hot-key` had no late request in one run each, with maxima of 187 and 83 ms.
The first three rows were not repeated, and the full `tests/upgrade/run` was not repeated at the load of the brief.

**A slow zone on busy cores may have become worse.** `zone-faults-in-turn` at 2,600/s on 16 cores, with 7 to 11 s of steal time, had 564 late requests at 79dbac28 and 113 at d988007a, in one run each.
The first of them came 21 ms after the zone became slow, instead of 189 ms, which fits hedges that wait for the core delay. The commits also differ in other changes. An earlier run at 79dbac28 got only half
of its cores, beside a compiler, and had 55,025 late requests, from before the first fault. `hot-key`, which followed it with 10 s of steal time, had 51, from 0.6 s after the start and none from the first loss to the rebuild.

## What failed, and wrong guesses

- **Subtracting the core delay from the prediction for five holders.** It moved about 4% of the requests back to five holders. At the onset of a slow zone it also made two slow holders
  seem timely, which fits the 2 late requests above. In the simulator it made 60 of 2,000 calls late. It is in eff08722, and was then removed.
- **Five-holder attempts fail after a restart.** Hardly any did; they were not started.
- **The median delay of all groups' sessions as congestion.** It removed 60% of the hedges, but that median lags by 150 ms: 1,366 late.
- **Too many signing threads.** With 2 per node: 2,018 late.
- **The same rule in the SDK,** whose hedges add about 20% at saturation. It ignored a coordinator's delay up to the recent rise of the median attempt: 246, 251 and 143 late with it, 147 and 1 without. Not kept.

## What remains

**Capacity.** With a sixth of the nodes down, two thirds of ECDSA need three holders. With library arithmetic the nodes then take 14.5 of 16 cores instead of 8.5, and the 8 new processes
take about 2 more for handshakes, catalogs and setups. No choice of signers lowers that, so the traced machine has no margin until the seeds exist, and 22 slower cores have little.
The seeds need two batch delays of 200 ms after the last link; the least possible is 2 round trips.

**After a restart of all nodes,** about 5,000 calls have accumulated. Their queues were empty 2.5 to 3.5 s later, and the harness allows 3 s. They compete with 1,128 setups (3 to 4 cores for 4 s, because the first
requests expedite nearly all of them) and with the comparison of the catalogs (2 to 3 cores; the event loops also kept using 8 after the load had ended). Requests for a refreshed key need three holders, and waited up to 1.2 s behind those setups.
Not tried: expediting no setup while the seeds are about to arrive.

**The harness's proxy** shares the cores in scenarios with distant zones. In a saturated burst, its 4 threads ran on 1.1 cores and waited for 3, so the simulated network added about 45 ms per message.
The nodes' own wait for a core then stays near 0.5 ms, and explains little of that delay.

**A distant zone** still fails its two simulator tests, with up to 11 of 2,000 calls late. With packet loss, the late calls' second attempts begin at 150 ms, stall with five holders, and are hedged only at about 350 ms,
because the call then seems late in any case. Preferring three holders for such calls would undo the second change above, and was not tried.
When the zone is cut from its peers, the calls reach the next coordinator after 150 ms, and their single attempt takes 140 to 180 ms.

**Rules.** This adds one rule and one constant, and narrows three rules, so the planner has 39. None of the 23 that [no simulator test needs](zone-faults.md#the-planners-rules-disabled-in-turn) was deleted:
they concern faults that these changes do not affect, and no real-process run without them exists.
