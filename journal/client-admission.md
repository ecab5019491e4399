# An overload that the nodes cannot see

## Problem

Beside an Ed25519 burst above capacity, on a machine that the client shares with 48 nodes, nearly every request was late by seconds, and a rebuild took 6 to 13 s.
`scenarios/large/ed25519-bursts.toml` repeats that. The nodes refused almost nothing: 3,886 of 283,000 requests. Latencies reached 13 s with a timeout of 10 s, so calls waited
before the SDK even saw them. The queue was the client's Tokio runtime. It serves tasks in order of arrival, gets only its threads' share of saturated cores, and each open call adds timers to it.

No rule at the nodes can order that queue. With every large client in the bulk window from the start, a 12-node copy had 15,425 timely signatures instead of 13,878, of 120,200.

## Decision

The SDK has no limit on its open calls: the one that the next sections describe [is removed](#the-limit-is-removed). Commit 5d340be3 has its last version.

`keymend-client/src/admission.rs` limited the open single calls to those that end within 100 ms, by Little's law. The excess waits before it is signed, so it costs the nodes nothing.
The first version, d8eb415b, refused the excess beyond 8,192 calls or half of the timeout, and [Results](#results) measures it. The second [only reordered calls](#the-limit-must-not-refuse).

| Signal for the limit | Why not, or why |
|---|---|
| Latency alone | A slow zone or a longer route would throttle a client whose cluster is idle. Not built |
| The nodes' refusals | There were almost none |
| The lag of a 10 ms timer alone | The first version, which the table below measures. It would also throttle a failover between distant zones on busy cores, whose calls take 200 ms and are on time |
| **That lag, while a quarter of the open calls are 200 ms old** | It starts only when the typical call is late. The first half second of an overload is therefore as slow as before |

An open call leaves the window after 300 ms. That [was not enough](bugs/keys-without-quorum-delayed-other-keys.md), so a call for a key with fewer than 3 reachable holders takes no slot. Waiting calls take turns by key, so the hottest keys lose their calls first.

## Results

The full scenario on an idle 32-core EPYC without IFMA, built without LTO; **one run each**, with switches in one binary. 283,466 signatures were requested.

| Variant | On time | Failed | Median; p99 of the successes, ms | Failed creations | Rebuild, s | CPU per attempt, µs | Steal, s |
|---|---|---|---|---|---|---|---|
| No limit | 4,223 | 18,763 | 8,763; 13,512 | 3,911 | 6.05 | 1,980 | 26 |
| A window of 150 ms | 152,842 | 103,315 | 212; 402 | 0 | 1.19 | 2,236 | 0 |
| 120 ms | 148,318 | 132,046 | 180; 317 | 0 | 0.99 | 2,516 | 3 |
| 100 ms, and a wait of 30 ms instead of 50 | 172,720 | 108,630 | 123; 528 | 0 | 0.93 | 2,337 | 4 |
| 90 ms | 155,804 | 127,609 | 132; 243 | 0 | 1.02 | 2,582 | 2 |
| 90 ms, from a lag of 3 ms instead of 5 | 175,744 | 106,289 | 116; 264 | 0 | 0.88 | 2,338 | 0 |
| 90 ms, with every large client in the bulk window | 167,119 | 116,308 | 130; 239 | 0 | 0.89 | 2,476 | 1 |
| 70 ms | 101,579 | 181,886 | 123; 211 | 0 | 0.95 | 3,769 | 58 |

That version's final code, on such a machine, in 3 alternating runs. The commits also differ in other changes.

| Commit | On time | Failed | Median of the successes, ms | Their p90; p99, ms | Failed creations | Rebuild, s | CPU per attempt, µs |
|---|---|---|---|---|---|---|---|
| 6f5ce54e | 41,266; 42,891; 42,216 | 0 | 3,804; 2,480; 2,451 | 4,902 to 7,255; 6,107 to 8,641 | 1,796; 509; 372 | 6.9; 8.0; 7.7 | 1,776; 1,664; 1,689 |
| 4b1ff1eb | 168,318; 187,078; 177,726 | **104,383; 89,064; 99,870** | 163; 115; 130 | 221 to 266; 401 to 4,789 | 0 | 1.0; 1.3; 1.0 | **2,215; 2,124; 2,222** |

Before, no signature was on time from the first burst's second second to the end. Now the worst second has 7,000 to 10,000, and the others 9,100 to 12,700. Of the successes, 3 to 6% are late; they include the calls that have waited.
The rebuild needed no change. Its threads have a low priority, and probably starved behind the runnable threads of the backlog.

**The price.** Long queues batch packets and wake-ups, with 6.5 segments per signature instead of 12.5, so an attempt now costs 25 to 32% more CPU. And a third of the calls fail, all of which used to succeed after seconds:
the runtime was an unbounded queue, where the documented one holds 8,192 calls.

At 4b1ff1eb, in one run each, `overload` passed with a maximum of 120 ms, and `combined/main-job` still failed, with 205 late requests.

## The limit must not refuse

The first version [failed calls that used to succeed](bugs/client-admission-failed-calls.md). A waiting call now takes no permit, and starts after half of its timeout whatever the window says.
So no mistake of the signal or the window can lower the rate at which calls start. Under an overload that outlasts this wait, the order is again that of arrival, and every call is late.

20 nodes and the client on 8 cores of a busy machine, with the scenario's bursts and rebuild, and a switch in one binary. Each figure is one run.

| Base rate; requested signatures | Longest wait | On time | Failed | p99 of the successes, ms | Failed creations | Rebuild, s |
|---|---|---|---|---|---|---|
| 3,500/s; 94,647 | No limit | 12,546 | 0 | 3,974 | 0 | 5.3 |
| | **Half of the timeout** | 66,953 | 0 | 5,204 | 0 | 0.9 |
| | A quarter | 29,243 | 0 | 3,944 | 0 | 0.8 |
| 5,500/s; 126,791 | No limit | 4,762; 2,639 | 11; 2,810 | 8,618; 9,180 | 347; 516 | 5.9; 7.3 |
| | **Half of the timeout** | 21,130; 25,375 | 0; 279 | 9,035; 10,220 | 0; 0 | 2.8; 2.7 |

The full scenario was not run again. Its base rate alone is near the capacity, as in the last rows, so it probably misses its 9,000 timely signatures/s, which the first version reached by refusing a third of the calls.
Its expectations are unchanged.

Any reordering delays some call. One that would have ended just within its timeout can therefore miss it: the p99 above is 0.4 to 1.2 s higher.

Not built: a wait for the whole timeout, or a refusal of calls that cannot start in time at the measured rate. Both keep the timely rate in a lasting overload, but starve calls that succeed in order of arrival.

## A standing backlog is refused

The full scenario showed that a limit without refusals is no clear gain. Three alternating runs without LTO, on an idle 32-core EPYC:

| Commit | On time | Failed | Median of the successes, s | Rebuild, s |
|---|---|---|---|---|
| a082da2f | 6,168; 8,974; 9,709 | 2,487; 0; 2,599 | 5.5; 3.7; 4.2 | 6.3; 7.5; 7.1 |
| fb2acd43 | 48,739; 58,530; 62,264 | **4,169; 5,777; 10,091** | **6.3; 5.8; 5.8** | **11.1; 12.6; 12.1** |

So the limit refuses again, but only what no regression had in common: 8,192 calls wait, the first for over 1 s, while other calls succeed. One burst has no later arrivals, and an outage has no successes.
Two alternating runs on 22 cores with IFMA, with the same nodes:

| The SDK | On time per second | Failed, of 283,466 | Median of the successes, ms | Rebuild, s | CPU per signature, µs |
|---|---|---|---|---|---|
| Refuses nothing | 3,941; 3,139 | 162; 31,973 | 5,579; 6,351 | 4.5; 12.0 | 1,328; 1,511 |
| Refuses a standing backlog | 7,015; 6,281 | **108,054; 151,632** | 169; 140 | 1.5; 1.2 | **1,735; 2,237** |

Other programs used 67 s of CPU in the second run of the last row. The price is that of the first version: 35 to 45% fewer calls succeed, because short queues batch less.
The scenario still misses its 9,000 timely signatures/s on those cores. This rule was not run on 32 cores, or against the model tester's scripts; the tests made from those scripts pass.

## The limit is removed

Each pass of fixes drew a new regression, last [a collapse with calls of unequal duration](bugs/call-limit-collapsed-the-throughput.md). The requirement for another version was that it never does worse than no limit on a load that the client can carry.
No further rule was built, because none can meet both that and the scenario:

- To keep calls on time behind a backlog, a rule must refuse calls, or let newer ones overtake it.
- When a backlog forms, the client cannot know whether it will last. The scenario's bursts of 3 and 4 s look like a burst that ends within the timeout, in which a refusal fails a call that would have succeeded.
- Order of arrival has the lowest maximum latency. An overtaken call waits until the runtime has spare time: after a stall of 0.4 s at 90% of the capacity, for up to 3.6 s.
- Short queues batch less. In the tables above, a limit raises the CPU time per signature by 25% or more, so it overloads a client that was just within its capacity.

A better signal, such as the runtime's own queue, or a window that counts only calls which use the CPU, would end the collapse but change none of these points.

**What `ed25519-bursts` loses.** It was not run again. These are the figures from above, and its expectations are unchanged. It also missed them with the last limit.

| | With the limit and its refusals; 22 cores | Without a limit; a082da2f on 32 cores |
|---|---|---|
| On time | 6,281 to 7,015 per second | 6,168 to 9,709 in all 16 s |
| Median of the successes | 140 to 169 ms | 3.7 to 5.5 s |
| Rebuild on the same cores | 1.2 to 1.5 s | 6.3 to 7.5 s |
| Failed, of 283,466 | 108,054 to 151,632 | 0 to 2,599 |

A caller that prefers refusals to late signatures knows that, and can bound its own open calls.

## CPU per attempt: the target of 800 µs is missed

The figure includes 7,500 node requests per second for the reads, and 400 creations/s. At the 9 ms of [a creation](missed-cost-targets.md), those alone take 3.6 cores, or 330 µs per attempt.
A profile of 12 nodes at a quarter of the base rates, on 8 busy Zen 5 cores, is flat. In percent of the nodes' samples, with callees:

| System calls | FROST's binding and challenge | HTTP handlers | HTTP/2 connections | The store | The allocator | SHA-2 | Copies |
|---|---|---|---|---|---|---|---|
| 19 | 10 | 10 | 8 | 6 | 8.6 | 5.5 | 4 |

No caller has more than 0.3% in the allocator or 0.2% in copies. Hashing each message once less would save 0.5%. The same nodes took 770 µs per attempt with a backlog of seconds, 930 to 1,000 with the limit,
and 1,700 to 1,900 below saturation, so the cost is that of wake-ups and cold caches, and it trades against latency.

| Attempt; 20 nodes on 8 busy cores, one run each | On time | CPU per attempt, µs |
|---|---|---|
| Unchanged, with either signal | 58,563; 54,993 | 1,475; 1,612 |
| While the event loop waits 0.5 ms for a core: 2 ms of inline jobs, and one worker thread | 52,384 | 1,605 |
| That with 3 ms, and a pause of 6 ms between wake-ups instead of 2 | 53,153 | 1,396 |

Neither was kept.

## A hot key with three holders

The simulator shows no fault of the windows beside pauses of 100 ms at half of the capacity: the maximum is 168 ms. But coordinators repeated 124 attempts with the same three signers, each behind its first
one, and on 48 machines such repeats added a fifth to the sessions of a starved holder. A hedge now waits while a signer of that open attempt answers late, which leaves 25. The maximum is 159 ms.

The SDK added duplicates of its own: it hedged a holder whose answers were 60 ms late, although the other coordinator needs that holder too. Without another quorum, it now does so only after 100 ms without any answer,
which still covers a failed path between the client and that holder.

With one of the three paused two thirds of the time, every session takes over 150 ms, the window shrinks, and 456 of 2,000 calls were late or refused beside idle CPU time. Like a longer round trip, that is a delay which the window takes for a queue.

Past the capacity, on 3 real holders with one busy core each, at 2,000/s:

| Variant | On time, per run | Median of the successes, ms | Kept |
|---|---|---|---|
| Unchanged | 9,863; 9,087; 9,475 | 190; 190; 192 | |
| In a standing queue, calls are fresh for 25 ms instead of 100 | 8,509; 9,215; 9,564 | 149; 151; 150 | No: more retries of late calls were served, and no more were on time |
| Unchanged, in a longer run | 10,979 | 242 | |
| Two thirds of the delay target, and less tolerance for small windows | 10,955 | 197 | No: [a lower tolerance](signing-planner.md) refuses requests on idle nodes with slow jobs |

The p99 of 5 s in the first seconds of such an overload is the wait of those 8,192 calls, which a burst needs.

## A delay that is no queue

A window that takes a constant delay `d` for a queue admits `2.1 s / d²` FROST requests per second and coordinator: 210 at 100 ms. Letting the measured round trip rise sooner was not built: heartbeats follow a change only after seconds,
and would also count the queue on a saturated link. Instead, `planner/base_delay.rs` compares the sessions of one second. If the slots in use have fallen by a third and the delay by less than an eighth, the window no longer counts that delay, up to 150 ms.

At 1,000 requests/s, rises of 60, 100 and 140 ms now cause no refusal. The first version needed a fall to half, and refused 1,231 of 4,000 at 60 ms. A rise of 54 ms still causes refusals, because the window shrinks too little to show anything.
An active probe of a smaller window would cover that. The saturated holders of the table above are unaffected: 9,009, 9,507 and 10,145 on time, with medians of 195, 190 and 181 ms.
This adds a rule to the planner, as does the wait of a repeated attempt. None was deleted, and the rules were not disabled in turn again.
