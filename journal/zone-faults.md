# Zone faults on real processes

## Problem

The [planner on measured response times](signing-planner.md) had run only one zone fault on real processes. At 00e46ed1, on a 32-core EPYC without IFMA, one run each:

| Scenario | Late | Maximum, ms | Longest rebuild, s |
|---|---|---|---|
| `zone-faults-in-turn` | 0 | 232 | 6.7 |
| `zone-rebuild` | 0 | 150 | 10.7 |
| `zone-rebuild-burst` | 7,478 | 5,173 | 6.6 |
| `hot-key` | 0 | 94 | 0.2 |

The causes below come from profiles of the whole machine by thread and half second, and from one log line per attempt. Those runs used 22 virtual Xeon cores beside
other programs, `arithmetic = "library"`, and the burst scenario at 82% of its rate with shorter quiet periods. They locate causes, and measure no gain.

## Causes and changes

| Evidence | Cause | Change | Its effect alone |
|---|---|---|---|
| Base OTs took 9 of 22 cores on the signing threads, from the moment of the replacement | The start of 12 processes stalls the machine. Hedges then chose blank holders, and each expedited a setup of about 25 ms | No recovering holder without a setup is in a plan while 2 others answer. An expedited setup is unpaced, but runs at background priority | Together: 14,421 late became 4,534, one run each. Not timed apart |
| Coordinators got 40 to 70% more first attempts than there were calls | The SDK hedged when all nodes were late, also to blank nodes, which forwarded with 3.4 further hedges | The SDK's, in [measured-response-times.md](measured-response-times.md) | Not timed alone |
| Rebuilds took either 1 s or 5 to 6 s, even of 300 shares without load | The testbed, not the product. Entry 0 of the log must list every uncommitted change, and its request carries none. The command delivers them first, and the testbed did not, so concurrent approvals retried for 5 s | The testbed delivers them before it retries | 16 rebuilds of 300 shares: up to 5.4 s before, up to 0.9 s after |
| The last 7 late requests coincided with 4 cores of surplus refills | Each of 2,256 pools saved credit for 64 VOLEs during the rebuild, and spent it at its end | A suspended pool keeps the credit for one refill | Simulated: 568 VOLEs after a rebuild became at most 300 |
| On 48 machines with a slow zone, 25,200 VOLEs/s were requested and 16,700 used | A pool in use grows by half of its use, even on a congested pair. Its gate measured only the other refills, of which there were none | No surplus while the peer answers 20 ms late | Not timed on those machines |
| The maximum of `zone-faults-in-turn` was at the end of the cut: 232, 230 and 205 ms | TCP resumes each connection by itself. A returned holder answers the coordinator, but not yet the other signers, and its idleness made it the first choice of the hedge | A holder ranks lower for 3 s after a silence of 150 ms | Simulated maxima: 114, 176 and 232 ms became 112 to 116 |
| On 48 machines, late requests took 303 to 308 ms with one five-holder attempt | Two holders were 150 ms slow, and a third, on a machine with 0.64 cores of steal time, paused. Five holders were predicted to take 1.5 times 150 ms, which seemed no worse than the pause | Five holders take at least the sum of the 2 longest medians | Simulated maxima: 267, 271 and 432 ms became 167, 175 and 432 |
| That last seed | After its own pause, a coordinator took its near peers for as slow as the distant ones | A plan whose medians alone exceed the target costs more | 432 ms became 172 |

All 282 late requests on the separate machines were in the slow zone's period, and the machine with the steal time was among the holders of each one that we examined.
A needed third holder that stalls for over about 200 ms makes a request late under any plan.

## Results

A 32-core EPYC without IFMA, on several hosts; every run, in order. No baseline ran beside them. "No surplus" is described below.

| Code | Scenario | Late | Maximum, ms | Longest rebuild, s | Steal, s |
|---|---|---|---|---|---|
| The first change alone | `zone-rebuild` | 0 | 119 | 5.0 | 1 |
| | `zone-rebuild-burst` | 7 | 311 | 6.6 | 1 |
| | `zone-faults-in-turn` | 0 | 230 | 5.9 | 1 |
| No surplus | `zone-faults-in-turn` | 7,216; 1,408; 499 | 3,348; 3,036; 1,653 | 6.9; 6.6; 6.7 | 152; 16; 2 |
| | `zone-rebuild-burst` | 3,315; 1,242 | 1,927; 880 | 9.5; 7.7 | 62; 30 |
| | `hot-key` | 0 | 74 | 0.2 | 0 |
| Final | `zone-faults-in-turn` | 0; 0 | 189; 209 | 1.7; 1.6 | 10; 2 |
| | `zone-rebuild-burst` | 1,060 | 1,749 | 7.3 | 4 |

The 7 late requests understate the burst: the testbed's retries had split its rebuilds into waves of 4 and 8 nodes.

**`zone-rebuild-burst` still failed** ([later results](signing-congestion.md#results)). With all 12 rebuilds at once, the machine is saturated for 6 s. All but 2 late requests come after the fourth second, when the surplus is used up.
The background threads spend 30 core-seconds on 150,000 shares. In `zone-faults-in-turn`, they spend 7 on 100,000, which would allow a rebuild within 3 s. That threefold cost per share is the next lead. At 61% of the rate on 22 Xeon cores, the same rebuild took about 16 core-seconds, mostly curve arithmetic,
so we suspect ranges that are repeated after timeouts.

## What failed, and wrong guesses

- **No surplus.** A surplus of 3 s, suspended at a delay of 10 ms and whenever the event loop waited for a core, was hardly ever built on shared cores. The rebuild then competed with 200,000 VOLEs at signing priority
  instead of 10,000. The simulator has no shared cores, and passed. The wait for a core now suspends the surplus only during a layout change. The three settings were reverted together.
- **Cold pools.** We expected a fault soon after the start to starve sessions of VOLEs. In `zone-rebuild`, sessions awaited 551 of 288,000.
- **Slow repair.** We blamed background threads that starve on shared cores. With a surplus, each wave of repairs took under 2 s.
- **Blaming every signer that has not finished,** and not only a single one, changed no simulated maximum by more than 5 ms. Not kept.
- **Five holders with recovering ones, for repaired keys.** The seeds exist 1.5 s after a zone's return, when its repair has nearly ended. [Built later](signing-congestion.md).
- **Less CPU for three holders.** Their profile is flat apart from the curve, where only 6 of 24 square roots are avoidable without a new message format. Not changed.
- A replacement is ready only after 9 to 12 s, because its 47 setups are paced. Five holders sign meanwhile. Not changed.

## The planner's rules, disabled in turn

A switch disabled each of 35 rules. Each simulated signing test about requests ran with all remaining rules disabled, and a failure was bisected.
`hedging::bounds_latency_and_attempts` and the SDK's tests did not run this way.

| Rule | A test that fails without it |
|---|---|
| A refusal after a third of a short timeout | `isolated_coordinator_leaves_time_for_another` |
| The hint of silent nodes; all alternatives in the last round | `survives_second_silent_holder_in_final_retry` |
| The limit of open fallbacks | `window_restarts_small_after_a_silence` |
| An untried pair without a token | `stalled_batch_item_hedges_ahead_of_the_queue` |
| 3 tokens against responsive signers | `limits_hedges_against_slow_signers` |
| The suspension after a stall | `corrupt_holder_forces_the_fallback_for_its_own_keys_only` |
| No hedge under congestion | `batch_completes_on_links_for_16_signatures_per_second` |
| The fan-out after 2 unattributed failures; their suspicion | `signs_despite_unattributed_failures` |
| Probes of the spare holders; silence and delay as load | `signs_with_two_silent_holders` |

No test failed for one of the other 23 alone, but `slow_audit_volumes_cause_no_hedges` and `retransmission_timeouts_of_two_holders_make_no_request_late` fail without all of them.
**None was deleted:** several came from measurements that these tests do not repeat, and no real-process run without them exists. They are:

- **Hedges:** the isolated coordinator's refusal, both rules for 2 silent holders, confirmed signers, the earlier FROST hedge, the tokens left for other requests, the narrower fan-out beside a culprit,
  the extrapolated signer delay, and the allowances for a refill, the audit log and the queue.
- **Selection:** overdue answers in a retry, incomplete setups, the queue as age, a pair's elapsed time, suspended pairs in a retry, the straggler's zone, the penalties for a refusal and for withheld
  preparation, the near second signer, and announced faults.
- **Windows:** the release of a waiting request's slot, and timeouts as delay samples.

With the 3 new rules of the selection, these files have 38 such rules.
