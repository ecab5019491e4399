# The margin beside a failed zone: results of 0.2.0-alpha.5

The aim was twice the margin when a zone fails or returns at peak. **The return is much faster. The capacity with a zone cut off is unchanged.**

## 48 machines without AVX-512

c59fdaa8 and a082da2f ran alternately on one cluster, three times each, with new keys in each run. Later commits change no code of the nodes.
All 600,000 rebuilt shares were equal to the lost ones.

| Measure | a082da2f | c59fdaa8 | Target |
|---|---|---|---|
| Late or failed of 413,000 at 4,000/s, beside a slow, cut, rebuilt and restarted zone | 1; 5; 28 | **0; 4,554; 147** | 0 |
| Traffic with a zone cut off, MB/s | 440; 463; 417 | 315; 325; 320 | |
| Late or failed of 200,000 at 8,000/s with a zone cut off | 14,841; 12,862; 9,934 | **13,263; 14,473; 12,953** | 0 |
| The median there, ms | 58; 64; 57 | 40; 41; 48 | |
| A rebuilt zone has its shares: median node; last node, s | 1.0, 1.0, 1.0; 1.8, 2.9, 1.3 | **1.3, 1.4, 1.2; 1.7, 1.7, 1.5** | 0.4 |
| Its last node is ready, s | Over 21; over 21; 10.9 | **3.2; 8.5; 4.0** | 1.5 |
| After a power loss, from when half of the nodes serve: new requests are on time, s | 2.0; 1.6; 1.6 | **1.2; 1.2; 1.3** | 0.5 |
| The backlog has ended, s; no request failed | 3.6; 3.8; 3.9 | **2.1; 2.0; 2.2** | 2 |
| Creating 60,000 keys, s | 15.2; 16.2; 18.1 | **12.5; 13.7; 12.3** | 5 |
| The median in the first 14 s, ms | 11; 12; 12 | 16; 18; 13 | |

An upgrade by zone with one rollback had no late request of 240,000, in one run without the finalization.
With IFMA, the one run of ba1d1eef had its zone ready after 1.95 s. The higher median of the first 14 s is unexplained. In the first run it arose outside the nodes, and later intervals match a082da2f's.

### Are the 4,554 a regression?

In that run, the host of one of the hottest key's three holders withheld 0.9 of its 2 cores, and it had no idle time. By `attribute-late`'s rule, all but 385 of the 4,701 late requests of both runs overlap a healthy holder
that lost a third of its cores; those 385 are in that run's backlogs, all but one for the hottest key. In the runs of a082da2f, no such machine held the hottest key.

We then took a fifth of both cores from one holder of the hottest key, and nearly half from 3 other machines, with a real-time process, and cut a zone off for 20 s at 4,000/s.

| Nodes | Late or failed, of 104,268 | Creating the keys, s |
|---|---|---|
| a082da2f | 21; 4,704; 747 | 16.8; 16.2; 18.2 |
| c59fdaa8 | 24 | 18.6; 13.8; **23.7** |
| The same without the limits on the pools' growth | 18 | 13.4 |

Two loads of c59fdaa8 did not start, because the creation before them had not ended. So a082da2f collapses in the same way, and the hosts decide when. One run cannot show that c59fdaa8 is no worse.
It also shows that the creation varies more than the first table suggests.

## One machine

Three alternating runs on an idle 32-core EPYC. [performance.md](../docs/reference/performance.md) has `brief`, and [client-admission.md](client-admission.md) the Ed25519 bursts.

| `zone-rebuild-burst` | a082da2f | c59fdaa8 |
|---|---|---|
| Late, of 134,971 | 0; 36; 6 | **11; 211; 46** |
| CPU per signature, µs | 3,586; 3,223; 3,400 | 3,190; 3,158; 3,181 |
| Rebuild, s | 3.9; 2.5; 3.3 | 2.6; 2.3; 2.5 |
| Ready, s | 11.1; 9.8; 10.6 | 4.1; 4.0; 4.0 |

More requests are late there, which may be the price of the [smaller surplus](three-holder-cost.md) or of the earlier setups. That was not separated.

| `growth`, of 144,101 | Late; failed | Replacements are ready, s | Steal time, s |
|---|---|---|---|
| fb2acd43 without LTO, on that machine; 2 runs | **86,749, 85,277; 3,259, 5,559** | 48, 40 | 1.4, 0.3 |
| c59fdaa8, 32 cores with IFMA; 1 run | 9; 0 | 32 to 33 | 50 |
| a082da2f, likewise | 0; 0 | 15 to 18 | 5 |

The first row saturated its cores, and has no run of a082da2f beside it. In the other two, a signature took 4,158 and 4,486 µs, and creating the keys 16.1 and 12.0 s.

## What stands in the way

| Target | Obstacle | Attempts |
|---|---|---|
| 8,000/s with a zone cut off | The hottest key's holders have no idle time: 1.1 cores in the node, 0.6 in tunnels and 0.25 withheld. Their profile is flat | [three-holder-cost.md](three-holder-cost.md) |
| No late request at 4,000/s | A key with 3 holders needs each of them, and a starved one is late without any long pause | [client-admission.md](client-admission.md#a-hot-key-with-three-holders) |
| A zone's shares and readiness | The replacements compute and send for 65% of the time, mostly on one thread | [zone-readiness.md](zone-readiness.md) |
| The power loss | The machines are 5% idle until the backlog has ended | [cluster-restart.md](cluster-restart.md) |
| Ed25519 bursts, and their CPU | Wake-ups and cold caches, which trade against latency | [client-admission.md](client-admission.md) |
| Creations | The machines compute and send for 76% of the time | [dealing-batches.md](dealing-batches.md) |
| Growth, and 1,000 nodes | One machine's cores. No run of 1,000 nodes was usable | [growth-profiles.md](growth-profiles.md) |
| The large cluster | A replacement is busy for 88% of its rebuild, and the clients' redials may delay them in a flapping zone ([one run](final-check.md#ten-million-keys-at-84820e66)) | [large-catalog-pages.md](large-catalog-pages.md), [flapping-zone-and-many-clients.md](flapping-zone-and-many-clients.md) |
