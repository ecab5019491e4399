# Profiles of growth and of operator changes

This continues [growth.md](growth.md). **Neither full-size scenario has a passing run.** `benchmarks/profile-scenario` records such profiles.

Unless stated, a figure is one run on 16 cores of a busy shared EPYC with IFMA, without LTO and with the stores in tmpfs. Compilers ran on the same cores at a lower priority, so latencies are pessimistic.

## Growth

The scaled scenario has 48 + 48 nodes, 20,000 keys, 1,200 signatures/s from 128 SDK instances, and two disks that are lost at 10 s and replaced at 13 s. It ends at 20 s.
Each row includes those above it, and other changes landed between all but the first two. So the profiles are the evidence, and not the differences between rows.

| Code | Late of 23,918 | From | Slowest rebuild | What the profile showed |
|---|---|---|---|---|
| Before | 12,462, with 18 s of steal time | 8 s | 67 s | |
| Slow signatures end [the throttle's raised minimum](bugs/throttle-saturated-a-growing-cluster.md); fewer attestations | 7,664 | 12 s | 24 s | |
| Idle VOLE pools yield; cached totals | 5,407 | 12 s | 7.7 s | Moves saturate the cores before the replacement, and their queries go on for 5 s after the moves have slowed |
| The rate rises 8 times slower above a wait of 15 µs | 5,511 | 13 s | 5.6 s | Moves still jump at 11 s. Nodes sign within 20 ms, and the load generator starves |
| A doubled wait ends the raised minimum | 5,237 | 13 s | 1.6 s | 2 to 4 cores are left. The load generator's 4 threads spend half of their time on probes |
| Not kept: no probe or hedge of a call while its timer is late | 4,711 | 13 s | 1.6 s | The probes go on without the calls |
| No probe of a zone causes further ones, and a late timer causes none | 0; 0, at most 184 and 290 ms | | 0.8; 0.9 s | |

The probes of a zone are newer than a082da2f, so they do not explain that release's late requests. The replacements were ready after 25 to 28 s, because setups slow down while keys move.

### What a move costs

48 + 48 nodes moved keys for 13.5 s without signing, and saturated the 16 cores: 182 CPU seconds at a082da2f and 201 at 6f5ce54e, both with LTO. The moved keys were not counted, so **this gives no cost per key.**
In a profile of 204 s, the handover's attestations had 10.4 s in `count_attestations` alone, besides their frames. Each of 5 former holders asked 5 witnesses, which each told all 48 new members: 1,200 rows per key.
A member that has the announced row needs only the requester's own attestation. So a former holder now waits 2 ticks and attests alone, with 240 rows, and asks the witnesses from the fourth tick.
`announced_move_needs_no_attestation_of_other_witnesses` counts 1,250 rows instead of 6,250. What a retirement needs is unchanged, and it can follow the last move about 2 s later.

The same growth with 8,000 keys, of which about 4,000 move, for 14 s and alternately. It includes the added nodes' start. The duration of the moves was not measured.

| Code | Nodes' CPU, s | Peer traffic, MB | Frames, millions |
|---|---|---|---|
| a082da2f, LTO | 101; 103 | 639; 594 | 1.63; 1.59 |
| 6f5ce54e, LTO | 113; 117 | 871; 891 | 1.65; 1.66 |
| With these changes, without LTO and with frame pointers | 115 | 681 | 1.39 |

So most of the added traffic is gone. The builds differ, so this does not show whether the 13% of CPU time are.

In the simulator, a move has 61 frames for the dealing and its settlement, and 90 for the former holders' queries: each of the 5 asks all 9 other holders.
Not tried: asking only the new holders. Those answers decide an erasure.
Two replacements during the moves also sent 49,000 requests of the catalog within a second; the cause was not examined.

## 1,000 nodes

One run at cba8dfbd, with `arithmetic = "adx"` on a 32-core EPYC without IFMA and with 64 s of steal time, was saturated from its first second: 119,802 of 119,809 requests were late.
`growth.toml` there, with 513 s of waiting for the host, had no result within 130 s.

| Work in seconds 4 to 7 | Cores |
|---|---|
| Event loops | 20.6 |
| of which signing jobs; sends; receives; `epoll_wait` | 3.7; 4.3; 2.1; 1.2 |
| of which the search for the next paced refill; ticks | 0.9; 0.6 |
| Background threads, mostly VOLEs | 4.0 |
| Audit threads and their writes | 1.9 |
| Load generator | 1.0 |

The VOLEs ended after 11 s. They were probably the first fill of the 49,000 idle pools, which readiness does not await: 100 nodes requested 21,128 reserve VOLEs during their load.
Each node may spend a fifth of a core on that. An idle pool now stays empty while signing waits over 400 µs for a core, and a pool with demand fills as before. That gain was not timed.
**Cost:** a failure during such a wait adds a round trip to the first three-holder signatures of those pairs.

With 500 nodes and Schnorr keys, a revocation cost each node this much more than the same time without it:

| Work | µs |
|---|---|
| The certificate's 39 signatures, each verified once | 1,130 |
| The rest of the merge, with the gossip | 910 |
| HTTP on the event loop | 940 |
| Decoding and the voters' checks on other threads | 670 |
| The store | 440 |

**The limit.** That is 4 core-seconds for 1,000 nodes, at one instant, on a machine with about 10 idle cores. No part dominates, and the certificate alone would take a quarter.
Only spreading a change over time would avoid the queue, and [growth.md](growth.md) says why that is not built. Concurrent changes also [waited for background jobs](bugs/signing-waited-for-a-background-merge.md).

Two idle costs were sums over cold memory, and now have cached totals: the catalog's root summaries (1.9% of all samples), and each peer's inventory digest (part of a function with 1%).
Their gain is below the noise of a whole run. Wrong guess: that heartbeats still dominate. With the catalog's passes they are about a sixth of the packets, by calculation.
