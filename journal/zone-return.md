# The return of a zone

## Problem

When 12 to 16 nodes returned, thousands of requests were late for 2 to 5 s. We had suspected repair. A profile of the whole machine, by thread
and by quarter second, showed that repair had hardly started when the requests became late. The threads of the signing pools had gone from 1 core to 15.

## Causes

The workload is `zone-rebuild-burst.toml` with its quiet periods shortened, on 32 virtual cores with AVX-512 IFMA. Each row is one run, and includes
the rows above it. Other programs used 0 to 6 cores, and the hottest key's scheme was not fixed until the last row. So the profiles, and not the
differences between these rows, are the evidence for each cause. In the last two rows, the run had priority over the other programs.

| Change | What the profile had shown | Late of 58,288 | Maximum, ms | Longest rebuild, s |
|---|---|---|---|---|
| None | | 6,061; 5,953 | 5,081; 5,578 | 5.2; 6.0 |
| A metric no longer counts all triple seeds in every turn. Under congestion, attempts leave out recovering holders | The count took 2.5 of the event loops' 12.9 cores. Urgent setups took 7.3 cores: a hedge selected a returning holder, whose setup delayed more requests | 1,517 | 2,204 | 3.7 |
| Unpaced refills replace only what was used. Handshakes have a thread. A paced job's pause follows its measured duration | Refills took 6.5 cores instead of 1.5, because slow refills enlarged every reserve | 34 | 356 | 2.1 |
| An idle reserve ignores the duration of refills, and follows the lowest round trip. Only a standing queue makes a signer saturated | Slow refills still enlarged the minimum reserve. In `slow-links.toml`, one stall had caused 2,505 refusals, and a refused request is nearly always late | 5 | 335 | 1.9 |
| A draining pool is refilled at signing priority | The last late requests were ECDSA, while Ed25519 had recovered | 0 of 45,527 | 286 | 2.5 |

Three of these were one mistake: a rule that answers delay with more work. The machine is still saturated during the rebuild, so the margin is small. A run with
the first three rows' code, beside 6 cores of other programs of equal priority, had 16,889 late requests and 4 failed ones.

I first blamed queued heartbeats for the idle pools' growth. A surviving mutation showed that a link's estimate rises by only a quarter per heartbeat, so the lowest
round trip matters only when congestion lasts for tens of seconds.

## Separate machines

With the first three rows' changes, two zone rebuilds on 48 machines had no late request (maxima 220 and 162 ms). On another cluster, d7b7e98 had 327, 76 and 0, and
a zone cut of 5 minutes had 231 within one 20 s interval. Most of the 327 came 3 s *before* the zone returned. The hottest key's holders logged waits of up to 1 s
in their own queues. During the later zone cut, two of them had 34 to 58% of their CPU idle.

The suspected cause is the window. When sessions take over 75 ms, it shrinks to 16 per coordinator. At 150 ms per session, 3 coordinators then admit 320 requests/s,
and the key needs 345. A larger minimum has not been tested. Nor has it been excluded that fa02c90, which moves all jobs off a saturated event loop, harms two-core machines.

## Requests without a quorum

`small/three-disks.toml` passes on 32 cores and has late requests on 8. Requests for keys that have lost 3 shares are retried, and each attempt consumes VOLEs
before a blank holder refuses it: 3.3 attempts and 148 KB per signature. This is not fixed.

## The harness's share in `slow-links.toml`

At the heal, Ed25519 requests between nodes that had never been cut off took at least 50 ms, while 9 cores were idle. The proxy's 8 threads were busy. It delivered
every dial that had been abandoned during the partition, which a real network drops, and woke all stalled connections at once. With the product's changes alone,
shortened runs had 19 to 2,793 late requests. With the abandoned dials dropped they had 1,279 and 33. With connections that resume one at a time and combine their
queued packets, the maximum was 127 ms. So **this scenario passes only with the changed proxy**, whose change a model review accepted. Separate machines have no proxy.

## 1,000 nodes on one machine

`thousand-nodes.toml` is short of CPU. With 50,000 keys, the idle event loops took 7.5 of 32 cores, mostly to send and receive 49,000 heartbeats per second. Under load,
a signature took 3.8 ms of CPU, since every message wakes a process with cold caches, and the audit threads took 1.5 cores. Of 143,697 requests, 141,514 were late. After the last two
changes above, 45,858 of 95,914 were, beside 7 cores of other programs. The pools of VOLEs were still filling in both runs. Not tried: fewer heartbeats on idle links, and
longer batches in the audit thread.
