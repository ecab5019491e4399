# What the fixes of 0.2.0-alpha.5 cost

`scenarios/brief.toml` and the co-signer's benchmark ran alternately at a082da2f and at 3b912549, three times each, on an otherwise idle AMD EPYC virtual machine with 32 cores.
3b912549 has the first fixes of the audit log, the repair schedule, the catalog and the ledger. No request failed or was late.

| Measure | a082da2f | 3b912549 |
|---|---|---|
| CPU per signature, µs | 2,393; 2,446; 2,499 | 2,403; 2,434; 2,466 |
| ECDSA median, ms | 2.8; 3.0; 2.9 | 2.7; 2.7; 2.9 |
| Slowest request, ms | 17; 19; 22 | 24; 33; 19 |
| p99 during the rebuild, ms | 14; 12; 16 | 16; 21; 16 |
| Rebuild of about 6,250 shares, s | 0.22; 0.25; 0.26 | 0.25; 0.24; 0.24 |
| Creating 60,000 keys, s | 21.3; 21.2; 22.9 | 26.1; 28.8; 27.7 |
| Co-signer's CPU per request at 4,000/s, ms | 0.308; 0.297; 0.303 | 0.346; 0.339; 0.343 |
| Ledger after 60,000 transfers, MB | 45 | 54 |

Signing and the rebuild cost the same. Creations take 30% longer, probably because each now waits until its cell has synced the catalog row, and because key events start a sync of the audit log. The two were not timed separately.

`brief.toml` ran again at 7e91d66e, with all fixes, both builds without LTO. No request failed or was late.

| Measure | a082da2f | 7e91d66e |
|---|---|---|
| CPU per signature, µs | 3,021; 2,896; 2,693 | 2,897; 2,816; 2,818 |
| Slowest request, ms | 30; 36; 21 | 29; 23; 35 |
| Rebuild, s | 0.32; 0.32; 0.28 | 0.27; 0.29; 0.29 |
| Creating 60,000 keys, s | 29.7; 27.2; 26.5 | 35.3; 33.2; 33.7 |

## Zone faults

`scenarios/gray-failures/zone-faults-in-turn.toml` ran likewise against d4d128c2, which also has the earlier hedge and the second authorization of waiting outputs. Both builds were without LTO.
The first run of a082da2f had 46 s of steal time. No request failed. Five of the six runs missed the scenario's 3 s for the zone's rebuild.

| Measure | a082da2f | d4d128c2 |
|---|---|---|
| Late requests of 119,244 | 408; 0; 81 | 0; 0; 4 |
| Slowest request, ms | 860; 217; 501 | 273; 233; 354 |
| CPU per signature, µs | 4,487; 4,117; 4,162 | 4,163; 4,171; 4,268 |
| Slowest rebuild of the zone, s | 5.4; 6.5; 5.9 | 6.2; 2.9; 6.5 |

Not timed: moves, slow audit volumes, a million shares, and the ledger's generation counter.

## After the fixes of the other rows

`brief.toml` ran alternately against a97b36d5, with default release builds. That commit has the ring for the events of keys, the fair queue of dealings and the renewal at a refresh. No request failed or was late.

| Measure | a082da2f | a97b36d5 |
|---|---|---|
| CPU per signature, µs | 2,579; 2,746; 2,415 | 2,546; 2,633; 2,626 |
| Median, ms | 3.02; 3.29; 3.02 | 2.99; 2.96; 2.88 |
| Slowest request, ms | 30; 41; 26 | 48; 32; 35 |
| Rebuild, s | 0.25; 0.32; 0.28 | 0.32; 0.31; 0.30 |
| The replacement is ready, s | 5.8; 5.9; 5.7 | 1.2; 1.2; 1.2 |
| Creating 60,000 keys, s | 24.7; 26.1; 23.4 | 32.6; 33.4; 29.0 |
| CPU per created key, µs | 10,174; 10,503; 9,717 | 12,863; 13,339; 11,957 |

The 32% for creations are within the 15 to 35% of the earlier fixes. The 7% lower CPU time per signature of c59fdaa8 does not show in these runs; the two commits were not compared directly.

## Where the time of creations goes

48 nodes of the test profile on 4 cores, which compilers also used, created 5,000 Ed25519 keys. Each variant of a5e72c22 ran twice, in turn.

| Variant | Duration, s | CPU per key, ms | Of which the event loop |
|---|---|---|---|
| Unchanged | 33.1; 34.9 | 24.5; 24.7 | 16.6; 16.6 |
| [The row is not replicated before the answer](bugs/row-spread-after-the-answer.md) | 17.6; 20.5 | 13.2; 14.5 | 7.6; 8.3 |
| 4 times the pause between batches of rows | 32.4; 33.2 | 22.6; 22.0 | 14.9; 14.4 |

Release builds took 10.3 ms at a082da2f and 20.4 ms at a5e72c22, in one run each. So the replication is most of the difference, which is larger on these starved cores than on idle ones.
The size limit of bulk creations is not the cause: the 32% were measured before it. The event loop's profile is flat, with 45% in the kernel.
Larger batches gained little, and delay each single answer by up to 0.4 s in such a cell. Neither variant was kept; the first can forget a confirmed key.

## A million shares

`benchmarks/replace_beside_faults.py` ran three times at 8b8c370a on the same kind of machine, with a limit of 2,000 MB for each node. No node exited.

| Measure | Runs | Target |
|---|---|---|
| Approval beside a lost key, s | 1.9, 2.2; 1.9, 2.0; 2.0, 2.1 | 10 |
| Rebuild without an outage, s | 5.5; 5.3; 5.3 | |
| Rebuild of the last 600,000 shares after a zone's outage of 120 s, s | 10.8; **72.2**; **77.8** | 30 |
| Highest resident memory, MB | 1,406; 1,314; 1,311 | 2,000 |
