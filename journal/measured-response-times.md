# Routing and hedging by measured response times

## Problem

With one zone 150 ms slow, the SDK kept sending that zone its share of the calls. It ranked nodes by their lifetime minimum round trip, and its hedge
delay was a mean plus four deviations, which the slow responses raised. After 3 holders had refused a key as `overloaded`, it asked a fourth node, which forwarded
to the same 3. The SDK, the forwarder and the planner each had their own estimates and margins.

## Design

- `response_time.rs`: a peer's response time is the median of 5 samples, or its latest sample or oldest unanswered request if that is longer. It never decays, so an avoided peer is probed.
- `decision.rs`: take the cheapest timely plan, and hedge after a third of the slack.
- `delegation.rs`: the SDK counts a coordinator's rise in response time 3 times, and the wait at a responsive one half. That gives 42 ms after the probe, and 150 ms.

The SDK samples probes, not signatures. A signature's duration says more about its key's signers than about its coordinator.

## Measurements in virtual time

`crates/keymend-sim/tests/sdk/gray_failures.rs`: 9 nodes, 2,000 calls in 2 s, 5 of 12 on one ECDSA key with 2 holders in a zone that fails for 1 s. The zones are 24 ms apart. The figures are
late calls of one seed; a seed replays exactly, but differences below about 10 are chaos. With 2 ms between zones, the earlier SDK has no late call either.

| 600 µs per job | Slow | Cut | Lossy | Cut from its peers only | Returns blank |
|---|---|---|---|---|---|
| Earlier SDK, earlier planner | 247 | 0 | 25 | 20 | 0 |
| Predictor in the SDK, earlier planner | 124 | 0 | 1 | 12 | 0 |
| The same with a draft of the new planner | 45 | 7 | 3 | 71 | 0 |
| And probe delays below 20 ms ignored, and a duration per key | 9 | 4 | 16 | 26 | 0 |
| And hedges of a responsive coordinator only beside 3 other healthy holders | 2 | 0 | 3 | 26 | 0 |

Each rule was then disabled in turn:

| 650 µs per job, draft planner | Slow | Cut | Lossy | Cut from its peers only | Decision |
|---|---|---|---|---|---|
| All rules | 4 | 2 | 8 | 44 | |
| No check for 3 other healthy holders | 48 | 35 | 27 | 43 | Kept |
| No duration per key | 4 | 2 | 7 | 31 | Deleted. It gained nothing at 1,200 and 1,400 µs either |
| No probes of the other holders | 4 | 2 | 10 | 44 | Kept: a client with few calls does not otherwise know that 2 holders are down |
| No penalty for an overtaken node | 4 | 2 | 1 | 49 | Deleted. In 4 further seeds, lossy fell from 32 to 19 in total, and cut from its peers rose from 102 to 145, through one seed. A lossy signer had healthy coordinators penalized |
| No second node in the last hedge | 4 | 2 | 1 | 31 | Kept for 2 silent holders far away (S5), which these runs lack |

## Measurements on real processes

A draft of the new planner, with the cheaper VOLE and the audit ring, on a 32-core EPYC without IFMA. Each row is one run, with no run of the earlier code beside it, on a host that took
away much of the CPU time: a run of 22 s has 700 core-seconds. So these figures locate the late requests, and measure no gain.

| Scenario | Late or failed | When | Steal time, s |
|---|---|---|---|
| `zone-slow-disks` | 0 | | 0.1 |
| `node-packet-loss` | 0 | | 2.8 |
| `zone-packet-loss` | 0 | | 107 |
| `zone-cut`, for 15 s | 152 | 10 s into the cut, 135 on the hottest key; none at its start or end | 108 |
| `zone-rebuild` | 1,537 | 1,536 in the last second of the load. The rebuild took 9.8 s | 110 |
| `zone-rebuild-burst` | 8,051 | For 2 s after the loss, and during the burst | 146 |
| `zone-delay` | 31,326 | Throughout. Signers awaited 39,440 VOLEs, and 11,609 hedges were deferred for congestion | 265 |

`zone-delay` is worse than any earlier run, and the steal time may or may not explain that. Slow-zone nodes refused requests as coordinators, so the SDK still reached them. The likely
path is a retry after the other 3 holders have refused, since a pass tries every reachable holder.

A scale model (12 nodes on 8 Ice Lake cores with IFMA, the faults of `zone-faults-in-turn.toml`) had no late request in one run at 1,100/s and one at 1,500/s, with maxima of 164 and 282 ms.

## What failed

- **The routing alone gained nothing on real processes.** `zone-faults-in-turn.toml` on a 32-core EPYC without IFMA, with the earlier planner and VOLE, 3 runs each: 7,977 to 14,395 late requests before, and 10,874 to 20,769 after. The machine was
  saturated whenever a zone was out, and 2 of the 3 new runs stayed overloaded during the cut. The estimate that routing caused most late requests came from separate machines, and does not hold there.
- **A blank holder looked fastest.** It answers probes at once, so under load the serving holders were not "timely", and it forwarded to them: 350 to 1,743 forwards, against 52 to 409. Holders that are warming up no longer set the baseline.
- **The slack goes to zero for every call of an overload.** With a delay counted 3 times, 7 ms of jitter then caused 2 hedges. The 20 ms minimum now applies before the factor.
- **Hedges of responsive coordinators were the amplifier.** At a fault's onset about 70 calls wait for their coordinator's own fallback, and the SDK sent 120 to 220 further attempts to the same 3 signers. I first blamed the planner, and
  then a missing queue estimate. Counting attempts by their hints showed the cause.
- The in-flight count as a queue in the predicted duration counts the queue twice, since measured durations include it. Not built.

## Counts

This is no reduction. The SDK's routing and hedging had 27 named constants and has 26; the forwarder keeps 4; the shared modules had 3 and have 11, of which 2 serve only the forwarder and the earlier rules.

Seven SDK rules are gone: the minimum round trip as a rank, the 8 samples of a distant node, the smoothed round trip, the hedge at a fixed silence, the global hedge delay, the penalty for an overtaken node, and the overload's own budget and cutoff.
Seven are new: the selection by response time, probes of avoided nodes, the hedge by slack, probes of the other holders, the check for 3 other holders, no forwarding of a proved overload, and `retry_after_ms`.

## A delay that all nodes have

When the whole machine stalled for 100 ms, coordinators saw 40 to 70% more first attempts than calls. The SDK and the forwarder now subtract the delay of the fallback's coordinator, which they probe for that. Waiting for
the fallback's answer was rejected: with a round trip of 60 ms, that would make the hedge itself late. Holders that are warming up are idle, so they looked best in such a stall; they get no timely hedge beside 3 others.
A client whose own timers are late redials later. These changes were not measured apart on real processes.

## The SDK's rules, disabled in turn

An environment variable disabled each of 39 rules of routing, hedging and retries. The upload rules were not among them. For 20, a test of `keymend-client` failed. 12 of the other 19 then ran the 5 simulated zone faults at 24 ms, with one seed,
in which all rules together have 11 late calls.

| Rule | Late calls without it | Decision |
|---|---|---|
| Requests in flight as load | 504 | Kept |
| The rank by response time | 28 | Kept |
| The cost of a holder that is warming up | 8, with a maximum of 475 ms instead of 405 | Kept: a blank holder forwards |
| Probes of such a holder; the speculative hint | 14; 13 | Kept |
| The next check at the time of the next probe | 12 | Deleted |
| A warm-up after each reconnection | 10 | Deleted: an outage that the client notices has its own |
| Any response as a sample; briefly silent holders stay candidates | 11, the same run | Kept, and now tested |
| A warm-up after an outage; no baseline from holders that warm up; a new pass for a late hedge | 11, the same run | Kept without a test. These faults do not exercise them |
| The two limits on checks, the waiting permits, the load of a packet, the batch's time, the limit on a fallback's duration, no penalty for a late refusal | Not run | Kept without a failing test. [overload.md](overload.md) and [combined-requests.md](combined-requests.md) have figures for some |

So 37 rules remain, 4 of them new. The SDK has one constant more, and `plan_attempts` took 2 shared ones with it.

## Open

- With 24 ms between zones, a lossy zone had 1 and 3 late calls of 2,000 in 2 seeds, and one that is cut from its peers 6 and 8.
- A zone that reaches the client but not its peers is found only after 150 ms. Its coordinators know earlier, and should refuse.
- The three known issues of slow uplinks remain. A probe waits behind the uploads, so the predictor cannot tell a full uplink from a slow node.
