# The final check of 0.2.0-alpha.5

## The checks

After c9d26160, only the HTTP server's disconnects, the upload of a cancellation, the saving of a cluster file and [the guard of a forwarded signature](bugs/unrelated-change-refused-a-forwarded-signature.md) changed. The machine was overloaded throughout, with a load average of 100 to 200 on 32 cores.

| Check | Commit | Result |
|---|---|---|
| A model tester's record of clients under faults, 9 seeds | c9d26160; one at e8a7c877 | No violation in 146,106 calls and 190,382 comparisons of share hashes, beside 144 disk faults, 26 power losses and 81 link faults. The checker found each of 4 planted errors. Latency was not judged |
| The 105 scripts of the bugs of a082da2f | c9d26160 | 101 pass. Three timed out in their set-up, and one in a listing of 500,000 keys after its recovery had ended. These 4 pass at a raised priority, with the optimized build of c0223909 |
| The 98 scripts of the bugs of b1e4f9b | c9d26160 | 89 pass. Eight fail their set-up at a082da2f too, and their adapted copies pass at e8a7c877. One batch gets `overloaded` on starved cores, and passes at a raised priority |
| `scenarios/leak-scan.toml` | e8a7c877 | No leak of 56,983 secrets, and all 118 planted ones found |
| An upgrade from each of the 6 released commits, by a model tester's script | e8a7c877 | All keys sign, and all stored files are read. For a082da2f the script fails one check: it continues an open import after the restart without the documented `import open` and `import deal` |
| `mutations/run` | a5e72c22 | 733 of 743 killed, and the [10 survivors repaired](mutations.md). Of the 212 that later commits affected, 147 ran again |
| 200,000 new seeds | c9d26160 | **5 fail**, and so do they at a5e72c22 |

| Seeds | Known issue |
|---|---|
| 1000205005166, 1000205039600, 1000205044213 | [An isolated majority of an earlier cell omits a key](bugs/simulator-restored-a-majority-of-an-earlier-cell.md). The last two were classified from their faults alone |
| 205056543 | [Repeated pulls end the start check](bugs/repeated-pulls-ended-the-start-check.md) |
| 205089475 | [A share is durable before its approval](bugs/share-was-durable-before-its-approval.md) |

## Questions that need separate machines

1. The start of a cell, the audit log's events, the probes of refused keys and the SDK have changed since c59fdaa8, the last commit that ran on 48 machines.
   Does the main job still hold there while a zone is slow, cut off, rebuilt and restarted? One machine cannot say: 48 nodes with a zone down saturate its 32 cores.
2. Do the larger catalog pages and the fixes of the repair schedule hold with 10 million keys and 1,000 clients? That cluster needs 70 GB of memory and 4 cores per node.
3. That run had 6,120 late requests beside the flapping zone, most of them on one load machine, where 0.2.0-alpha.4 had 1,154. Is that a regression of the SDK? It needs real cuts and delays, but only few keys.

## A first run of the main job, at a5e72c22

48 machines with 2 cores and IFMA, with the load and the faults of [scaling.md](../docs/reference/scaling.md#48-machines-with-2-cores), in one run. None of 460,000 requests was late beside the slow, cut, rebuilt and restarted zone, and the slowest took 216 ms.
All 100,122 rebuilt shares were equal. The zone had its shares after 0.5 to 1.1 s, except node 15 after 2.3 s, but **it was ready only after 4 to 11.3 s.**
Node 15's host withheld 1.15 of its 2 cores. Its event loop waited 450 µs for a core, so it paced its setups, and it alone still built them after 4 s.

## Ten million keys, at 84820e66

One run; scaling.md has its results, and those of 0.2.0-alpha.4 are below. The hosts withheld 9% of the cores on average. The monitor's report exceeded what could be copied, so **the rebuilt shares were not compared** in this run.
The last fault was a cap of 10 disk operations per second, where the earlier run had frozen the disk.

| The replacement, while | Rebuild, s; alpha.4 | Late; alpha.4 | Computing | Sending | Disk | Withheld | Waiting |
|---|---|---|---|---|---|---|---|
| Its zone flaps | 26.0; 19.4 | **6,120**; 1,154 | 36% | 27% | 1% | 3% | 33% |
| A helper has 10% of its CPU | 26.2; 16.6 | 0; 50 | 40% | 27% | 1% | 20% | 12% |
| A helper loses 5% of its packets | 25.1; 29.7 | 0; 3 | 45% | 30% | 1% | 11% | 12% |
| A helper's disk stalls | 20.1; 13.9 | 0; 7 | 49% | 33% | 1% | 4% | 13% |

The limit of a rebuild is 6.9 s. The replacements were busy: they computed for 37 to 45 core-seconds, against 25 to 30 in the earlier run on other hosts. One run each cannot attribute that to the code.
The catalog took 33 to 55 s after each rebuild, where it took 2 to over 4 minutes. Creating the keys took 1,592 s, against 1,342.

### The flapping zone

The 4 load machines had 111, 209, 4,234 and 1,566 late requests, all during or just after the cuts. On the worst, nearly every request of a cut was late, whatever its scheme. Of the 6,120, `attribute-late` finds a starved holder for 1,171.
The load machines' own CPU time was not sampled.

We then ran both SDKs against the same nodes: 48 machines with 2 cores and 12,000 keys, and 250 clients with 1,000 signatures/s, 6 ms nearer to the zone that is cut 3 times.

| Of 22,237 requests | a082da2f | 84820e66 |
|---|---|---|
| Late; CPU time of the clients, on 8 cores | 8; 17 s | 29; 27 s |
| The same on 3 cores | 4; 16 s | 7; 21 s |

**Neither reproduces the thousands, and the new SDK is no better.** Its [probes of a whole zone](flapping-zone-and-many-clients.md) redial 16 nodes per client, which costs 2 to 3 s of CPU time per cut.
That may have saturated a slower load machine, so it can be a regression; it is not shown. Probes without a redial were not built, because no run here could show their gain.

## The main job at c0223909

48 machines with 2 cores without AVX-512, with new keys in each run. The order was new, old, new, old, old, new. Of the nodes' signing and repair, only the guard of a forwarded signature changed later. All 600,000 rebuilt shares were equal, and all keys signed afterwards.

| Measure | a082da2f | c0223909 |
|---|---|---|
| Late, of 461,000 beside a slow, cut, rebuilt and restarted zone; none failed | 25; 152; 1,757 | **202; 1; 1** |
| Steal time of all machines, s | 876; 1,269; 827 | 933; 521; 745 |
| The median in the first 13 s, ms | 11.0; 12.6; 16.6 | 9.9; 12.1; 10.8 |
| Highest traffic with a zone cut off, MB/s | 438; 483; 456 | 348; 346; 358 |
| The zone's last node has its shares, s | 1.4; 1.5; 1.1 | 1.3; 1.3; **1.9** |
| It is ready, s | 11.5; 13.4; 13.8 | 3.4; 5.1; **15.2** |
| After a power loss of all nodes: failed; slowest, s | 216, 0, 261; 7.4, 7.8, 7.3 | 0, 0, 0; 7.2, 5.0, 5.9 |
| Node CPU per signature, µs | 3,718; 3,926; 3,665 | 3,740; 3,460; 3,690 |
| Largest node, MB | 141; 148; 146 | **165; 160; 164** |
| Creating 60,000 keys, s | 16.0; 15.2; 17.5 | 13.1; 15.5; 17.1 |

`attribute-late` finds a healthy holder that lost a third of its cores for each of the 204. The hosts withheld less from the new commit, so the late counts show no gain.
[The earlier runs](margin-results.md) of c59fdaa8 had up to 4,554. `zone-cut-8000.toml` ran once after the last run: 20,265 of 399,394 requests failed, and 5,714 more were late.

## One machine

32 EPYC cores without IFMA, alternating with a082da2f. [performance.md](../docs/reference/performance.md) has `brief`, at 49b6fbd2. No run had an alarm or a lost key.

| Scenario | Measure | a082da2f | This release |
|---|---|---|---|
| `large-rebuild`, with keys dealt offline, at 49b6fbd2 | Rebuild, s; none late | 0.88; 0.89; 0.96 | **1.04; 1.24; 1.15** |
| `zone-rebuild-burst`, likewise | Late, of 134,971 | 0; 1,069; 14 | **149; 1,700; 46** |
| | Steal time, s | 2; 63; 3 | 1; 23; 1 |
| | All are ready, s | 9.0; 9.9; 9.7 | 3.9; 4.8; 3.7 |
| `combined/main-job`, at 5a64b7db | Late or failed, of 65,881 | 33,993; 38,559; 2,439 | 34,918; 3,160; 491 |
| | Steal time, s | 190; 246; 55 | 236; 87; 0 |
| `large/three-cells`, likewise | Late or failed, of 24,014 | 19,982; 3,920; 256 | 18,062; 35; 81 |
| | Steal time, s | 168; 33; 0 | 124; 19; 0 |

The last two scenarios ran on a contended host, so only their last runs say much: both fail without steal time too. `zone-rebuild-burst` was worse in each pair, as [before](margin-results.md#one-machine).
Its first late request comes within 0.9 s of the replacements' start, which fits their earlier setups, but that was not measured. Neither was the cause of the slower rebuild. `thousand-nodes-mix` did not run.

## Single runs of open bugs

| Case | Result |
|---|---|
| `combined/main-job`, on 32 cores without IFMA | 1,151 late, and 298 without the batches |
| A slow zone with 48 nodes on 16 cores, at 2,600 signatures/s | 564 late |
| `small/three-disks`, on 8 cores without IFMA | 41 late; none in a [later run](bugs/lost-keys-consumed-voles.md) |
| `gray-failures/zone-flapping`: 3 of 9 nodes flap while a fourth is rebuilt | A model tester saw 2 HTTP requests that were up to 140 ms late. The scenario passed its one run |
| `connection-burst-deadline` with outdated cluster files | The one run collapsed |
