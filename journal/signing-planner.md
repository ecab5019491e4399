# The signing planner on measured response times

**Problem.** The planner left five-holder ECDSA for a delay of 20 ms, kept readmitting a zone that was 150 ms slow, and waited for OT setups that five holders
do not use. Its windows were per protocol, so slow pairs, pair loads, a starvation limit, slot release and requeueing had to isolate keys from each other.
[signing.md](../docs/internals/signing.md#choosing-signers-and-hedging) describes the replacement.

## Results

All figures are from the simulator, in virtual time: `signing/gray_failures.rs`, 350 requests/s on one ECDSA key, jobs of 400 µs, 3 seeds. "Before" is the planner of 42ad64d7,
measured before the cheaper VOLEs and the audit ring, and with 1% instead of 0.1% of requests sampled on three holders. 

| Case | Metric | Before | After |
|---|---|---|---|
| One holder pauses for 5 to 60 ms, half of the time | Three-holder attempts per request | 22 to 41% | 0 to 1% |
| | Maximum, ms | 58 to 83 | **over 120** |
| Two holders are 150 ms slow, from 0.3 to 4.3 s | Hedges | 129 to 144 | 0 |
| Two holders fall silent | Maximum, ms | 33 to 38 | 36 to 39 |
| The same, 0.3 to 0.8 s after their return | Three-holder attempts per request | 100% | at most 3% |
| A rebuilt holder has no setups | The same | 100% | at most 3% |

An earlier version, without the rules for 2 silent holders and for an isolated coordinator, ran once on real processes (EPYC without IFMA), with 15 to 38% of steal time and no baseline.
Late requests: 0 in `zone-slow-disks`, `node-packet-loss` and `zone-packet-loss`; 152 in `zone-cut`; 1,537 in `zone-rebuild`; 8,051 in `zone-rebuild-burst`; 29,810 and 1,516 failures in `zone-delay`.
**The last can be the steal time or a regression.** The final version has not run on real processes.

Five expected failures about saturated links and slow signers now pass, and so does the one about a holder that answers only the coordinator.
The planner and `peer_health.rs` have 38 named constants instead of 43, in as many lines as before.

Deleted: the response floor, the common delay and its grace period, the hedge margins, `is_falling_silent`, `late_holders`, the suspicions after a stall and after a return, `can_use_all_holders`,
`is_hedge_futile`, the wait for ready holders, the idle score, slow pairs, pair loads, the starvation limit, the delay floor, the shrinking after a silence, and requeueing.
They went together, so no gain is known for each by itself. The remaining rules were not disabled in turn.

## What failed

The first version had only the predictor, the slack and the windows. It failed 15 of 140 tests. These rules came back or are new:

| Failure | Rule |
|---|---|
| Two silent holders took 63 to 107 ms instead of 50, and a busy key's queue from that time never drained | Exactly 2 silent holders get no margin. A FROST hedge starts at a third of the delay; a quarter hedged too often under jitter |
| The concurrent attempts of a few requests seemed to empty the budget: 361 ms at a round trip of 60 ms | They leave tokens for the other requests, and need a stall that probes do not explain |
| 191 five-holder attempts fell back at once | A limit of open fallbacks per group |
| Cheating signers were tried one pair after the other, and again by the next request | The fan-out after two unattributed failures, and their suspicion |
| Calls were late after two coordinators that were cut from their peers | Such a coordinator refuses. A threshold of 100 ms also refused when a route became 140 ms longer |
| A delay was divided by the slots of a later, larger window: 13 signatures instead of 50 before a deadline | The count is limited to the size at the session's start |
| A saturated link lengthened the heartbeats' round trip, which enlarged the window: up to 1,784 timeouts in 3,600 requests | The window's round trip has a limit, and does not rise while sessions are late |

Wrong guesses about the last row: other values of `FULL_TARGET_SIZE` (52, 56, 60) changed nothing that mattered, and neither did later hedges, of which there were only 2.
Its price is that a route which really becomes longer keeps a busy key's window small. A round trip that is measured with a drained window, as in BBR, would separate the two.

`FULL_TARGET_SIZE` is tuned to two tests, with little room: 48 refused requests on idle nodes with slow jobs, and 52 to 64 made another key late until five holders got half of the value.

## The slow zone on real processes

`scenarios/gray-failures/zone-delay.toml` ran alternately on a 32-core EPYC without IFMA, whose host was contended. 438d6560 has the earlier routing and planner.
The runs differ in all changes between the two commits, and in their steal time.

| Commit | p50 / p99 / maximum, ms | Over 300 ms | Failed | Steal, s |
|---|---|---|---|---|
| 438d6560 | 193 / 5,332 / 7,748 | 34,183 | 1,832 | 199 |
| a29cdb31 | No result: it exceeded the run's limit of 80 s, while the virtual cores waited 980 s for the host | | | |
| 438d6560 | 76 / 3,560 / 8,542 | 18,482 | 282 | 150 |
| a29cdb31 | 6 / 39 / 159 | 0 | 0 | 4 |
| 438d6560 | 96 / 5,142 / 9,327 | 22,710 | 712 | 139 |
| a29cdb31 | 9 / 86 / 391 | 19, from 0.3 s after the onset | 0 | 57 |

The target of 3 runs without a late request is not met. The other zone faults were not run on this commit.
