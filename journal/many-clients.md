# Many clients

**Problem.** Nobody had run more than a few hundred clients. Two scenarios now do: `many-clients` has 1,000 active credentials of 10,000, and in `connection-burst`, 1,000 SDK instances dial 12 nodes at once.

## Connections

The burst collapsed. On 8 shared cores the median was 17 s, and a quarter of the requests failed. On 32 cores the harness ran out of its file descriptors. By the code, three things fed each other:

- All handshakes of one address shared a twelfth of the event loop, in the order of arrival. So no connection finished before every other had begun.
- The SDK started another handshake every 300 ms, and another for each state download, while the first ones were still queued.
- The node then ran those handshakes for clients that had given up.

| Change | Why |
|---|---|
| Handshakes on their own thread, with half of it | They no longer compete with signing for the loop's budget |
| One new connection per address waits for a turn at a time | A started connection finishes first |
| No key exchange for a socket that its peer has closed | A pause leaves a backlog of those |
| The SDK shares one dial, and waits 1, 2 and 3 s for a host that has accepted the socket | The kernel's answer shows that the path works. A host that does not answer is still dialed every 300 ms |
| A connection beyond the limit gets `overloaded` | It used to wait in the backlog until its client's timeout |

The changes were measured only together, on a 32-core EPYC without IFMA, in 3 runs. No request failed. Those of the first 2 s took at most 1.2 to 1.3 s, and all others, also of the
client that was already connected and during a node's restart, at most 119 to 143 ms.

**A wrong guess.** The first run after these changes collapsed as before, on the 8 cores. The harness had not synced the state that it gave its instances, and a profile showed them downloading it. A fleet with
outdated cluster files does the same, so that case is **not shown to work**. The first run above had that fault too, but the one on 32 cores did not.

## A redial beside a busy event loop

Once handshakes had their own thread, a redial succeeded whenever the event loop was behind. The SDK then took the node for responsive, and closed the old connection with its requests.
A replacement must now answer a probe first, and the old connection gets as long as the redial took for its own.

With 150 concurrent batches of 400 rows, on 2 cores for the nodes and 2 for the clients, 30,195 and 28,239 of 60,000 rows had failed without `overloaded`, and both sampled errors were a broken pipe. Afterwards 14,895 and 16,278 did,
and both samples were plain timeouts. The nodes then needed about 20 s of their 2 cores, twice the timeout, so the rest is a lack of CPU that the admission does not refuse in time.

## Key tables

The cache of 256 tables evicted the smallest key, and built each table on the event loop. Least recently used would thrash likewise above its size. A table now needs 8 valid signatures and a free
slot of 1,024, is built where the signature is verified, and yields only to a key that is 4 times as busy. The others are verified without one. The HTTP handlers share that cache, so a change of the cluster state no longer empties theirs.

In one run each of `many-clients` on that machine, a signature cost the nodes 8.6 ms before and 4.8 ms after, and 76,040 and 18,346 of 79,750 requests were late. The first late one moved from 0.6 s to the node's replacement at 12 s.
Afterwards, two costs per enrolled client were removed from the event loop: a map of all names in each status, and a copy of all keys at each change. The full scenario was not run again.
A version with 12 nodes and 400 signatures/s, with an enrollment and a replacement, had no late request in one run, and a maximum of 132 ms.

The full scenario then passed without a further change: 0 late in 3 runs, with maxima of 203 ms on 32 EPYC cores without IFMA, and of 39 and 87 ms on 22 Ice Lake cores with the vector and the library arithmetic. With an enrollment
and a revocation under that load, the maximum was 33 ms in one run. A rotation was not run. Each status still scans all clients, which was 3% of the event loops' time under the harness's polling.

## Larger bursts

On 12 and 16 cores, `connection-burst` has 292 to 1,258 late requests just after 5 s. I blamed the nodes' budget for anonymous work, but 4 times its burst gained nothing. A profile over time showed the harness's threads, a quarter of
the cores, busy with the clients' handshakes throughout. It passed on 22 cores, with a maximum of 37 ms.

With 2,400 instances on 5 nodes, no request failed, and 151 of 11,984 were late, up to 517 ms. With 3,000, the harness used up its 20,000 file descriptors, although 15,000 suffice. The likely cause is the second dial after 1 s,
which now waits for 3 s. That was not measured again.

The script with 150 concurrent batches on 4 cores passed in one run: 21,907 of 60,000 rows were signed, and under a tenth failed without `overloaded`.

## An attempt to check late rows less often

The script with 150 batches still fails at times. It allows 6,000 of its 60,000 rows to fail without `overloaded`. With 8b8c370a, 16,510, 8,170 and 7,326 did while the machine's load average was over 300
(the last under `perf`), and 428 and 351 at about 250. Nearly all of the first three runs' were timeouts, with no last error or with "fewer than 3 holders of the key are reachable".
The clients' 2 cores were saturated in every run, and the nodes used only half of theirs in those three. The clients' profile is flat, and its top has timers, polling and `check_attempts`: each late row checks its node up to 10 times per second.

So two prototypes on af951790 checked less often. They ran alternately, at a load average of 200 to 300:

| Checks of a late row | Rows that failed without `overloaded` | Signed rows | Clients' CPU, s |
|---|---|---|---|
| Unchanged | 197, 670, 329 | 15,674, 18,759, 14,264 | 37, 35, 35 |
| At an interval of half its age, from 0.1 to 1 s | 502, 543, 1,042 | 12,800, 11,154, 15,015 | 36, 36, 34 |
| Likewise, and never sooner for a hedge | 2,072, 2,249, 2,315 | 18,421, 15,136, 15,698 | 29, 30, 30 |

Neither was kept. The second saves a sixth of the clients' CPU, but more rows time out with both. Why was not isolated, and neither ran under the load at which the script failed.
These counts do not show that a node misses the 2 s of S6, because a saturated client also sends and reads late. That needs the times at the node.

`batches_beyond_the_cpu_time_fail_only_as_overloaded` expects the failure. Its mock nodes refuse nothing, and 1,920 of 2,000 rows time out in a runtime that needs twice their timeout.
Only the client could refuse such rows, and [its limit on calls was removed twice](client-admission.md).

## Growth under load

`scenarios/large/growth.toml` adds 48 nodes to 48. On the same machine, 133,382 of 144,101 requests were late in one run, from 0.4 s after the new processes started. The nodes used nearly all 32 cores,
so this shows only that moves and the setups of a new cell do not yield to signing on a shared machine. No profile separates the two. From 12 to 16 nodes at 400/s, on 8 busy cores, 12 of 9,685 were late.
The moves have a fixed rate per node. One that follows the delay of signatures, and that yields to a rebuild, should be tried first.

## Whole-cluster commands

`key refresh --all` listed every key first, and each batch with a key of a dead holder waited for its timeout. It now asks whether the holders can take part, and leaves the others for the end.
With 1,000 keys on 9 local nodes and one destroyed, it took 50.7 s before (one run) and 2.3 to 2.4 s after (3 runs), which is its rate limit. Failing such keys for good was rejected, because a restart of 2 s would then need a second run.

The progress file gained cursors, so a resumed run keeps only the keys after the last one. Results are recorded in the order of the batches for that, so a slow batch holds up the 7 behind it.

The archive's reader kept each key's record. Removing those did not lower its peak with 70,000 keys on 24 cores: 633 MB, against 602 MB before. The segments that all cores had open were the larger part, so it now opens 8, and takes 376 MB.
A recovery report goes to a file while it arrives. Nothing was run with millions of keys. Imports and restores still keep every key in memory.
