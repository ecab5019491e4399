# Late calls beside a distant zone

## Problem

Two expected failures in `sdk/gray_failures.rs` sign 2,000 times with 24 ms between the zones. For 1 s, one zone loses 3% of its packets, or is cut from its peers but not from the client.
**Both still fail, and no change was kept.** The figures are virtual time, for seeds 2 to 9 (16,000 calls) or 2 to 25 (48,000). We traced every attempt of 5 late calls per fault.

## A zone that is cut from its peers

The zone answers the client's probes, so new calls keep going there until its nodes refuse. They do so after 150 ms of silence, all at once.

| Step of a late call | Age, ms |
|---|---|
| Its coordinator refuses as isolated. It defers its hedges until then, because every other signer is late too | 94 to 128 |
| The retry is sent, after the refusal's way back | 120 to 154 |
| The next coordinator's first job ends; in 4 of 5 calls it waited over 20 ms | 142 to 161 |
| One three-holder attempt ends. It takes 144 to 170 ms, against about 50 ms on idle holders | 299 to 326 |

All 5 calls were for ECDSA keys with 2 holders in the zone. So the cause is the burst of retries on the other 3 holders, and no wrong choice of signers.

| Variant | Late of 16,000 | Late of 48,000 |
|---|---|---|
| Unchanged | 29 | 64 |
| A zone counts as silent after 100 ms | 8 | |
| After 75 ms | 0 | 3 |
| Three-holder hedges start at half the delay | 21 | |

**75 ms was rejected.** It passes the test's 4 seeds, but not all 24. It also fails `longer_round_trips_cause_no_refusal` and `longer_round_trip_causes_no_refusal_for_a_busy_key`:
at first, a longer round trip looks like that silence. Not tried: a coordinator that tells the client its doubt early and keeps its attempt. That needs a new response.

## A zone that loses packets

The simulator does not retransmit a lost frame, so each loss ends an attempt. TCP would resend it, which makes this test pessimistic. A late call has lost 2 or more attempts in a row:

1. The five-holder attempt stalls, and is hedged at 87 to 99 ms. In all 5 calls that hedge had a signer of the lossy zone.
2. The SDK's hedge, from 139 ms on, starts another five-holder attempt at its coordinator, in all 5 calls. That needs the lossy zone too.
3. The coordinator predicts 105 ms for three holders, of which 38 ms are congestion, while they took 52 to 56 ms. From an age of 195 ms, the call therefore seems late in any case, and its next hedge waits for a delay of 150 ms.

| Variant | Late of 16,000 | Late of 48,000 |
|---|---|---|
| Unchanged | 14 | 46 |
| A signer without a first response makes its zone suspect | 11 | |
| The last timely hedge starts all pairs, also beside a late signer | 22 | |
| A: a call is late in any case only if it is so without the predicted congestion | 2 | 10 |
| B: three-holder hedges start at half the delay | 4 | |
| A and B | 1 | 7 |
| All four | 7 | |

A removes three quarters of the late calls, and is the next step. It was not kept, because it does not end them, and it adds hedges under real congestion, where [hedges are deferred on purpose](signing-congestion.md).
Neither the overload tests nor real processes ran with it. Starting all pairs was a wrong guess; it probably spends the budget that later calls need.

## The other rows of late signatures

These expected failures have 8 ms between the zones. Each first runs without the zone's fault, and has no late call there.

| Test: `no_call_is_late_beside_a_…` | Late of 2,000 | Maximum, ms |
|---|---|---|
| `slow_zone_and_a_stalled_holder`, for 250 ms | 44 | 428 |
| `cut_zone_and_a_stalled_holder` | 38 | 411 |
| `slow_zone_with_nearly_saturated_workers`, with jobs of 1 ms; with 0.9 ms none is late | 113 | 1,118 |

The last one overloads the 3 remaining holders. The simulator has no shared cores, so it does not show whether hedges that wait for the core delay caused the 564 late requests on real processes.

On 8 cores of a busy machine, without LTO:

| Scenario | Result |
|---|---|
| `connection-burst-deadline` | About 3,990 requests were late in each of 2 runs, with medians of 3.1 and 4.9 s. a082da2f, with LTO: 3,991 and 5.1 s |
| `small/three-disks`, one run | No request with a quorum was late. A recovery took 3.7 s, against the limit of 3 s, with 5.4 s of steal time |
| `gray-failures/zone-flapping`, one run | It passed with at most 213 ms, so it has not reproduced the [2 late HTTP requests](promise-check.md) |

`separate/zone-cut-8000` [fails](final-check.md#the-main-job-at-c0223909).
