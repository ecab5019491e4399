# What the fixes of signing and of the audit log cost

Three alternating runs on 32 virtual EPYC cores without AVX-512 IFMA, with no other program; the host had other tenants. "Before" is b1e4f9b. "After" is 46c12b5 with
c0d5940 and most of 9f36106. It waits for the write of an audit event before it releases a signature, but not yet for a sync. Each cell lists the runs in order.

| Scenario | | Late | Failed | Median, ms | Maximum, ms | CPU per signature, µs | Longest rebuild, s |
|---|---|---|---|---|---|---|---|
| `brief` | Before | 0; 0; 0 | 0 | 3.2; 3.4; 3.3 | 22; 21; 35 | 2,565; 2,606; 2,692 | 0.26; 0.27; 0.28 |
| | After | 0; 0; 0 | 0 | 8.0; 4.3; 4.5 | 115; 30; 37 | 3,384; 3,078; 3,011 | 0.29; 0.29; 0.27 |
| `hot-key` | Before | 0; 0; 0 | 0 | 26; 27; 24 | 147; 123; 136 | 1,836; 1,975; 1,616 | 0.20; 0.19; 0.18 |
| | After | 0; **4,980**; 0 | 0 | 33; 34; 32 | 146; 4,686; 134 | 2,066; 2,394; 2,137 | 0.21; 0.19; 0.21 |
| `zone-rebuild-burst` | Before | **11,186; 4,446; 593** | 0 | 47; 45; 44 | 4,261; 5,160; 2,122 | 4,508; 4,208; 3,743 | 10.2; 6.5; 3.4 |
| | After | **6,099; 11,265; 1,188** | 0; **66**; 0 | 48; 47; 44 | 3,202; 6,362; 736 | 4,653; 4,934; 3,990 | 7.9; 9.7; 4.3 |

The median CPU per signature rose by 18%, 16% and 11%. The audit write is the likely cause, but no change was measured alone.

`zone-rebuild-burst` fails with both commits on this processor. It was not profiled, and fa02c90 remains untested.
[A later fix](bugs/late-point-suspended-five-holders.md) addresses a possible cause of the failed `hot-key` run.

## With the sync of the audit log

Two further series of 3 alternating runs on 32 virtual EPYC cores, with all logs on one disk. A cell has the median, the p99 and the maximum in ms.

| Scenario | Commit | b1e4f9b | That commit |
|---|---|---|---|
| `brief` | 93a35c3 | 3/11/24; 3/22/36; 3/8/22 | 7/26/118; 8/117/292; 6/17/76 |
| `zone-loss` | 93a35c3 | 69/112/243; 67/111/245; 68/107/227 | 69/113/233; 69/111/229; 70/112/245 |
| `hot-key` | 93a35c3 | 25/46/156; **39/5260/6479**; **25/123/363** | 30/57/225; 29/51/124; 29/51/144 |
| `brief` | 8cab215 | 3/9/18; 3/9/19; 3/8/16 | 9/21/37; 7/25/142; 8/32/114 |
| `second-loss` | 8cab215 | 3/8/39; 3/21/44; 3/8/41 | 7/19/114; 7/25/53; 6/17/122 |
| `unthrottled-triggers` | 8cab215 | 3/10/69; 3/10/82; 3/9/95 (a larger scenario) | **4/11/55** (a missed trigger); 3/11/116; 4/11/91 |
| `zone-rebuild-burst` | 8cab215 | **43/172/331; 44/224/807; 43/184/545** | **49/2473/7217; 49/2409/6865; 47/731/2512** |

The host's CPU time rose by 8% and 10%. `zone-rebuild-burst` became much worse: 11,966, 13,461 and 7,184 late requests against 41, 330 and 248,
and 188, 197 and 0 failed ones against none. The added CPU time is the suspect; it was not profiled.

## With batches of audit events

Three alternating runs of `zone-rebuild-burst` on the same kind of machine, after the [batching](bugs/audit-syncs-took-the-cpu-margin.md) of writes and syncs.

| Commit | Late | Failed | Median outside the recovery, ms | CPU per signature, µs | Longest rebuild, s |
|---|---|---|---|---|---|
| b1e4f9b | 5,142; 22; 332 | 0 | 43; 43; 42 | 4,180; 3,389; 3,625 | 6.7; 2.6; 4.0 |
| 2802eb4 | 20,871; 6,088; 11,048 | 1,207; 0; 120 | 57; 52; 56 | 5,292; 4,352; 4,634 | 16.2; 8.8; 9.8 |

So the batching did not end the regression. On a busy machine with a memory file system and `arithmetic = "library"`, one shortened run of each commit took
the same CPU time (3,567 and 3,497 µs), and no function stood out in their profiles. That points to the shared disk, but it was not isolated.
The scheme of the hottest key is random, which moves the share of ECDSA requests between 52 and 70%.

A further series has the median, the p99 and the maximum in ms. The host's CPU time rose by 9%.

| Scenario | b1e4f9b | 6c09421 |
|---|---|---|
| `brief` | 3/21/37; 3/21/36; 3/9/21 | 19/28/44; 20/29/46; 20/30/55 |
| `hot-key` | 26/45/122; **27/350/1938**; 24/43/130 | 43/69/163; 45/102/282; 44/67/148 |
| `zone-loss` | 66/102/218; 68/110/227; 68/109/230 | 81/124/246; 79/120/280; 80/125/241 |

## With and without the batches

Three rounds of `zone-rebuild-burst` on the same kind of machine, each in the order of the rows. The last two rows are one binary with a switch: 002d7cd with
[the timeout that allows for audit syncs](bugs/audit-syncs-caused-hedges.md). All 9 runs failed the scenario.

| | Late | Failed | Median outside the recovery, ms | CPU per signature, µs | Longest rebuild, s | ECDSA requests, % | Hedges of ECDSA |
|---|---|---|---|---|---|---|---|
| b1e4f9b | 3,054; 173; 614 | 0 | 43; 42; 42 | 3,981; 3,461; 3,468 | 6.1; 3.3; 3.4 | 63; 56; 58 | 883; 216; 342 |
| With batches | 11,492; 4,331; 6,400 | 3; 0; 0 | 56; 53; 52 | 4,605; 4,225; 3,964 | 9.8; 7.0; 6.6 | 66; 54; 51 | 1,420; 1,043; 1,149 |
| Without | 9,630; 2,760; 5,365 | 0 | 45; 45; 44 | 4,958; 4,701; 4,676 | 10.2; 8.0; 7.8 | 55; 57; 52 | 1,522; 646; 1,144 |

The batches save 7 to 15% of the CPU time, but each round had more late requests with them, by less than the spread between rounds. They also add 8 ms to the median,
and a coordinator takes such a steady delay for congestion: in the simulator, a wait of 15 ms raised the Ed25519 latency after two holders' pause from at most 50 to 156 ms.
So the batches were undone.

Hedges and retries are at most 2% of the coordinators' attempts, and no request was late outside the recovery.

## After undoing the batches

Three alternating runs, all of which passed. A cell has the median, the p99 and the maximum in ms. The quiet rebuild is a copy of `zone-rebuild-burst` that lasts 14 s, with
100 to 110 requests/s.

| Scenario | b1e4f9b | 6e42d8a | Nodes' CPU time at b1e4f9b, s | At 6e42d8a, s |
|---|---|---|---|---|
| Quiet rebuild | 41/99/171; 41/97/168; 40/96/164 | 50/99/145; 44/101/142; 43/96/138 | 78; 77; 75 | 71; 79; 71 |
| `brief` | 3/8/20; 3/12/23; 3/8/15 | 13/40/115; 8/31/87; 7/23/85 | 196; 196; 181 | 316; 312; 301 |
| `hot-key` | 27/46/160; 27/54/128; 25/46/117 | 34/54/152; 33/52/158; 30/49/123 | 255; 261; 229 | 283; 265; 241 |

The quiet rebuild took 1.4 to 1.6 s with both commits, so the fixes added no work to it. But signing on 48 nodes takes 60% more CPU time, and `zone-rebuild-burst` already
saturated this machine. The syncs are the likely cause: `hot-key`, whose requests share them, rose by only 1 to 11%. `brief` was not compared with and without the batches.

fa02c90 remains untested. It needs idle nodes with two cores each.

## After the last signing fixes

Three alternating runs on the same kind of machine. A cell has the median and the maximum in ms. No request failed.

| Scenario | b1e4f9b | 18cd2c2 | Median CPU per signature |
|---|---|---|---|
| `brief` | 3/17; 3/22; 3/19 | 7/79; 6/80; 11/120 | +50% |
| `hot-key` | 24/106; 25/108; 27/134 | **29/557**; 30/150; **35/871** | +14% |
| `zone-loss` | 68/219; 69/226; 69/278 | 70/223; 71/287; 71/263 | +36% |
| `second-loss` | 3/39; 3/41; 3/39 | 10/203; 21/129; 11/77 | +49% |

The two failed runs had 710 and 1,332 late requests, the first at the start of the load. Their cause is unknown.
A timeout of the benchmark's command ended all runs of `zone-rebuild-burst`.
