# Queues and hedges under overload

## Problem

On 48 machines with a zone cut off, the 3 remaining holders of the hottest key lacked capacity, and 107,000 to 130,000 requests were
late in 5 minutes. A prototype with instrumented nodes showed two failures.

- **Queueing.** Throughput held, but nodes signed requests that were already late. A window of 64 sessions, an admission queue that
  was checked only on arrival, and 5 s of retries in the SDK were three queues in series.
- **A hedge storm** while a zone was rebuilt. Background work delayed event loops, delay looked like silence, and hedges against
  silence had no budget. 94% of the ECDSA work was duplicated.

## Remedies in the prototype

One ECDSA key on 5 one-core nodes, offered twice its capacity; and the requests missed of 10,150 in a zone rebuild on shared cores.
Each figure is one run, on a machine whose speed drifted by a factor of 2.

| Remedy, alone | On time per second | Missed in the rebuild |
|---|---|---|
| None | 186 to 224 | 7,654 |
| No hedges | 188 | 1,087 |
| Hedges only against silence | | 7,653 |
| 64 tokens for silence; or 1 s of requests | | 2,592; 7,150 |
| Dropping at the deadline | 690 | 3,226 |
| A timeout in the SDK only | 239 | |
| CoDel | 530 | |
| LIFO by arrival (retries look new) | 250 | |
| Order by the call's age | 372 | |
| An adaptive window; a fixed one of 16 | 432; 498 | 7,617 |
| Signers refuse above 48 sessions | 0, with 58 attempts per request | |
| A retry budget in the SDK | 636 | |
| The oldest session's jobs first | 170 | |
| Load on each frame | 403 | |
| Background frames yield; `SCHED_IDLE` threads | | 6,293; 7,611 |
| Window, age order, retry budget, reported load, hedge budgets and yielding together | 1,038 | 0 in five runs, 563 to 4,883 in three |

## What the first versions of the product got wrong

The figures are from the simulator's tests, unless they name a scenario.

| First version | What went wrong | Now |
|---|---|---|
| The window shrinks to 4 | With up to 25 ms of jitter per frame, idle nodes refused 500 ECDSA requests/s. The window took a delay that it had not caused for congestion | At least 16, and a target of 75 ms instead of 50 |
| Hedges wait only while the signers are late | When the coordinator was the bottleneck, a batch of 1,000 took 1,041 attempts | Its own jobs' delay counts too: at most 1,010 |
| A late call waits until no fresh one does | One request for a cold key missed its first 100 ms, starved behind a hot key, and was refused after 1 s | A key with few calls keeps its turns |
| One delay target for both protocols and for batches | In `overload.toml` on a busy machine, FROST batches took 10 times the signatures of ECDSA, and the other client's median was 71 ms | FROST and batches have lower targets |
| A holder whose attempt a hedge overtook is left out of five-holder ECDSA for 1 s | On separate machines, one hot key had 447 late requests at 4,600/s just after some hedges, and none at 6,000/s. We attribute that to the three-holder fallback | A silent holder is left out only while it is silent |
| Signers refuse above 60 ms of jobs, as before | On 48 machines with a zone cut, one machine lost 45% of its CPU to its host. It refused 1,300 attempts/s, and each retry consumed VOLEs | Coordinators refuse, before any work, while a needed signer is far behind |
| Buckets of a fixed size | On a starved machine, a demo at 40 requests/s sent each request to all 6 nodes, and 73 of 523 failed | The size follows the last second's calls |
| A request releases its slot as soon as a needed signer is silent | On a starved machine every signer looked silent, so the queue drained into requests that resumed just before their timeout: 73 signatures from 2,700 attempts | Under congestion it keeps the slot longer, and its hedges count as slowness. Late requests resume behind the queue |
| Each request in the SDK checks its node every 15 ms | At 16,000/s on one key, the nodes signed 6,500/s after 100 ms in their queues, but the client saw almost none on time, and other keys were late too | At most 20,000 checks per second and node |

Two choices were made without a measurement.

- **A token returns when its attempt wins.** A holder that answers probes and withholds its part stalls every request that chose it.
  A fixed 1% could not rescue those, while hedges against overload mostly lose.
- **The SDK keeps its waiting permits.** The prototype retried `overloaded` once and then failed, so a burst beyond 1 s of capacity lost
  requests, and so would the backlog after an outage. Earlier releases promised otherwise. Such requests now wait until they are
  late, which ranks them behind every timely one at the node.

## One rule for the number of attempts

Four mechanisms decided when to run quorums concurrently, and nodes inferred a call's history from each other's proposals. Now the caller
sends its age, and the last round that can meet the target tries every alternative. With 2 silent holders and 1,500 requests, the maximum
latency of three-holder ECDSA stayed at 194 ms for a round trip of 40 ms, and fell from 292 to 212 ms for 60 ms (one seed).

Another seed then took 356 ms. Just after a cut, attempts were overdue before their signers counted as silent, so their last rounds
emptied the small budget for slowness. A signer that owes an answer for an eighth of its margin now selects the budget for silence. All of 16
seeds then stayed within 300 ms, with at most 110 extra attempts.

## Results on separate machines

48 machines with 2 cores. "Before" is one run of 922a3f0, and "after" is 64cc50f on 3 clusters. The gains include five-holder ECDSA, the
VOLE pools and range repair, which were not measured apart there.

| Case | Before | After |
|---|---|---|
| A zone is cut off for 5 minutes: late; failed | 106,987; 12,811 | 0, 98, 844; none |
| A zone is rebuilt: late | 4,825 | 0, 23, 0 |
| The mix's rate at the first late request | 7,312 | 25,357 to 32,544 |
| One ECDSA key's rate at the first late request | 808 | 3,384; over 6,100 twice |

A fourth cluster, whose zone was stopped behind a partition instead of losing power, had 433, 801 and 694 late requests in the zone rebuild at
9a9a389. I suspected that commit's change to range retries, but 64cc50f had 454, 787 and 606 there. The hottest key's 3 remaining holders used
1.25 cores during the outage and 1.6 as the zone returned, when the cluster's traffic rose from 300 to between 420 and 570 MB/s.

Without the bound on the SDK's checks, 16,000/s on one key made 3,363 requests for other keys late. With it, 14,000/s made none late in 3 runs.
The rates differ, so this does not isolate the bound. The hot key's timely rate still fell by 32 to 59% within 16 s. We suspect the late
requests that the SDK keeps retrying, and have not tested that.

On one shared machine, `slow-links.toml` had no late request during the cut, and 1,695 in the 1.3 s in which the zone returned and one of its nodes was
rebuilt. `zone-rebuild-burst.toml` fails at the same moment. Links, setups and pool refills for 16 nodes all start then. [zone-return.md](zone-return.md) has the causes.

## An overload over many groups

`overload.toml` failed on 16 cores of an EPYC without IFMA: beside the other client's batches, single requests had a median of 200 ms, and 2,823 were late. The nodes of 0.2.0-alpha.3
had 373 late in a 10 s copy, and those of 00e46ed1 had 818. A batch over random keys puts a few sessions into each of hundreds of groups, so no group's window limits it. Each session that
was 20 ms late left the node's window, which is meant for a slow signer, so that window limited nothing either.

The *common delay* separates the two cases: the shortest delay of 4 consecutive sessions, of any groups. A slow signer leaves some sessions fast, and an overload none. The median response time of all peers
would react sooner, but it is high on a node that is cut from most of them, whose remaining groups must keep signing. That was not built.

Batch items now pass a window of their own, which follows the common delay. Each figure is one run on that machine, on 16 cores, with the other client's median in ms, its late requests, and the batches' items per second:

| Factor on the delay | `overload` | `combined/overload-and-distant-pauses` |
|---|---|---|
| No such window | 200; 2,823; not recorded | 450; 3,975; not recorded |
| 4 | 53; 5; 12,938 | 126; 69; 13,711 |
| 8 | 53; 0; 14,792 | 121; 26; 12,969 |
| 16, which was chosen | 38; 1; 11,461 | 106; 21; 13,262 |

The first row also lacks the cheaper ADX arithmetic. The gain by itself, on 12 shared cores: 818 late before, and 7 with the factor 4 and the SDK's hedging change. A larger factor gains little, because the windows are then
near their minimum and the saturated machine's scheduler causes the delay. On 12 cores, 16 halved the batches' rate, from 18,564 to between 8,964 and 9,681.

With the factor 8, `combined/overload-and-zone-power-loss` went from 1,636 late to none, and `combined/main-job` (48 nodes on 32 cores) from 28,828 late and 1,395 failed to 3,568 late. Those are at the overload's
start, and where a burst and a zone's power loss meet the batches' backlog. All its peer traffic passes the harness's proxy, and no profile separates that from the nodes.

**Single requests have the same effect.** At 25,000/s on random keys, 5,975 of the other client's 10,070 requests were late. The commit "Protect each client from single requests
that overload many groups" lets the node's window follow the common delay while several clients are active, and a later commit takes it back. On 12 shared cores, in one run each, it left 274 late requests with the factor 4,
and 109 with 8. It had three faults:

- It took the batches' common delay from all sessions. A short `overload` then had 368 late requests at its start, instead of 0 to 2. The fast sessions from before the overload probably opened the window.
- A small batch starved beside the single requests, whose delay its window took for its own. Giving fewer than 32 waiting items half of the slots in use cured that.
- Its own test passed before a change of the planner, and failed after it and that cure.

[bulk-window.md](bulk-window.md) has the solution that stayed.

## A restart of all nodes

`large/cluster-kill.toml` had 550 late requests in one run on 22 Ice Lake cores, from 3 s after the restart. There were 11,427 five-holder attempts, 8,772 three-holder attempts after a failure, and 24,785 awaited VOLEs.
So most five-holder attempts seem to fail just after a restart, and the backlog then takes the costly protocol with empty pools. That guess was wrong: [cluster-restart.md](cluster-restart.md) has the causes. The 12-node version passed on 16 cores.

## Retries for a key without a quorum

In `small/three-disks.toml`, 7,464 ECDSA requests caused 19,083 three-holder attempts. The cache of lost keys needed 3 refusals, but one of the 3 holders was still down, and its entries began at 20 ms, like the SDK's backoff. With 2
refusals beside a disconnected holder and a fixed second, there were 14,949, and the signers' refusals fell from 24,267 to 15,257. The scenario still saturated 8 cores without IFMA in both runs, with 2 late requests before and 41 after. It passed on 16.
