# One sync per signature, in a ring

**Problem.** A request waited for up to 4 syncs in series: the running one and its own at a signer, and both again at the coordinator. Each was an append to the JSON log,
with two thread hand-offs, 5 `statx`, 4 `statfs`, 2 `pread` and a `utimensat`. At 35302c95 the audit threads took a third of a signature's CPU.

## Design

- **Two events.** `authorized` is logged once the request is verified, and outputs wait for it. `signed` keeps its meaning, and nothing waits for it. Moving `signed` itself would have shown an
  aborted or frozen request as released. A write of the log omits each `authorized` event whose `signed` event it has, so the log hardly grows.
- **Three of five ECDSA holders sync.** Each holder reports its recent wait with its fragment, and the coordinator exempts the 2 that would finish last.
- **The ring** takes one `O_DIRECT | O_DSYNC` write per batch. The log follows every 100 ms, so its checks of the file and the volume run once per batch instead of per event.
  The ring is only an accelerator: without it, the log's own syncs report the same counter.

## Argument

Claim: when a client has a signature, 3 of its signers have its request on stable storage, except for corrupt ones, those whose volumes stalled for 100 ms (D3, as before),
and those whose ring another process has removed or overwritten since the log's last sync.

1. *Each part waits.* `record_part` precedes every part and every aggregated signature. If the `signed` event has the request, it looks up the number of the item's `authorized` event, and logs
   that event if there is none. The earlier call at admission only starts the sync sooner. A part that reaches the queue without a number waits for all events. The check of T9 stays at the release.
2. *Three signers have the request.* FROST and three-holder ECDSA exempt nobody. With five holders, the exemptions are bits of the sequence number, which the context covers. An honest holder
   releases its fragment only with 5 equal contexts, of which it has each on the sender's own link. So the 3 or more honest holders have the same bits, and ignore them if more than 2 are set. One of
   them is not exempt, and no signature exists without its fragment. The replay window ignores these bits, which only makes it refuse more.
3. *A reported number covers all earlier ones.* Records take the events in order, and their results count in that order, up to the first failure. An event leaves the queue only in a write, or when the log has synced it. After a failed write,
   a full ring or a removed file, that ring takes no further write, and the next is created only when the log has synced everything that was submitted to it.
4. *A durable record stays readable.* The directory entry is synced before the first write. A record takes blocks of its own, so a torn write harms no other. The first write of a segment, which zeroes or reuses it, overlaps no other. A segment is reused only when the log has synced its
   last event. The reader drops a record only if an intact record says that the log has synced it.
5. *A restart loses nothing.* The old ring is replaced only after its replay has been synced, and a stop removes it only after the final sync.

What a crash can now lose is the `signed` event of the last signatures. Their rows have `release=unknown`.
A ring that another process removes is noticed with the next batch; a kill within those 200 ms loses its newest events. An overwrite of its content is not noticed.

A model tester read the code against these five steps, and ran 6 real nodes at 150 signatures/s through 3 power losses of all of them, one 100 ms after a restart.
Each signature that preceded a loss was in 3 logs, in one run each with `io_uring`, with a thread and rotations, and after the removal of 4 rings and later of 4 directories.
A full volume was only read. `audit_power_loss.rs` keeps two such runs, and one of them failed when 3 holders were exempt.

## Who submits the write

A C program wrote 4 KiB about 350 times a second in each of 12 processes on 8 quiet cores, on ext4 without a journal, while other work used the disk. The figures are µs per write in 3 alternating runs. They include 28 to 41 µs for the program's own timer.

| Writer | Process | Kernel workers | Median latency | Submissions that blocked, of 8 stalls |
|---|---|---|---|---|
| A thread | 236, 216, 160 | 23, 21, 18 | 534, 445, 337 | 0 |
| `io_uring` | 118, 94, 84 | 98, 80, 77 | 392, 323, 293 | **1, for 353 ms** |
| `io_uring` with `IOSQE_ASYNC` (chosen) | 110, 109, 121 | 62, 74, 86 | 340, 353, 391 | 0 |

The stalls froze the backing file of a journaled ext4 for 0.3 s, while another process synced appends. Probably the write's update of the modification time waits for the journal. That would block the event loop (S6).
**More than half of what `io_uring` saves the process reappears in kernel workers,** which a node's CPU time omits.

## Whole nodes

15 nodes signed the custody mix at 1,250/s on 3,000 Zipf keys, on 8 Ice Lake cores with IFMA, in alternating runs. **Other work loaded the machine and its disk** (load average 50 to 120 on 32 cores).
The new build is 50edee6d without LTO. It has other changes too, so these figures are not the gain of this design by itself.

| Case | Build | CPU per signature, µs | Median, ms | Maximum, ms |
|---|---|---|---|---|
| 15 s | 35302c95 | 3,551, 3,637, 3,542 | 10.4, 10.4, 10.0 | 55, 48, 109 |
| | New | 2,745, 2,899, 2,981 | 3.1, 3.6, 3.8 | 37, 30, 25 |
| 6 s, at the highest load | 35302c95 | 3,512, 3,546, 3,292 | 10.0, 6.9, 11.1 | 58, 79, 261 |
| | New | 3,223, 3,149, 3,077 | 6.1, 21.3, 4.5 | 65, 136, 123 |
| | New, with a thread | 3,451, 3,314, 3,204 | 8.7, 15.4, 6.2 | 109, 159, 62 |
| 6 s, 3 ms added to each sync | 42ad64d7 | 4,104, 4,349 | 29.1, 31.9 | 97, 121 |
| | New | 3,276, 3,255 | 10.0, 12.8 | 46, 95 |
| 6 s, 180 ms added in one zone | New | 3,288, 3,257, 3,430 | 5.5, 5.6, 9.1 | 110, 108, 127 |

No request was late. The targets of half the CPU, 2.5 ms, and 7 ms with slow syncs **were not reached in these runs**. In one profile of a whole run with its key creation, the audit thread had
1.0% of the samples, and the event loops 34%. The bound for the log is 3 ring writes of about 150 µs each, kernel workers included.

## Wrong guesses

- *The ring replaces the spill files.* It is on the stalled volume too, so only a file in memory lets an event survive a kill during a stall. They stay, as does the sync thread.
- *The first stall test showed that plain `io_uring` never blocks.* Its competing syncs had ended before the stall.
- *The coordinator can tell each holder whether it must sync.* A corrupt one would tell all of them that they need not.

## Several writes in flight

With syncs of 3 ms, the median was 8.2 to 8.5 ms on an idle machine; the 10 to 13 ms above came from a loaded one. No two syncs of a request are in series, but a node with 250 events per second has a write
in flight most of the time. An event waited for the rest of that write and then for its own, and a signature waits for the slowest of 3 nodes.

Up to 4 writes now overlap, while the last one took 1 to 8 ms. A faster volume has little to gain. A slower one is probably limited in IOPS, where each further write would only lengthen the queue.
12 nodes signed 800/s on 8 Xeon cores, with 3 ms added to each sync, in 3 alternating runs with the same sync hook:

| Writes in flight | Median, ms | p99, ms | CPU per signature, µs |
|---|---|---|---|
| 1 | 6.8; 6.9; 7.0 | 12.1; 17.0; 11.8 | 2,369; 2,267; 2,397 |
| Up to 4 | 4.7; 5.0; 4.8 | 7.8; 11.0; 10.4 | 2,239; 2,331; 2,346 |

**The gain depends on the device.** The harness's hook now delays each write from its own submission, like a network volume with a fixed latency. A device that serializes its flushes gains nothing, and gets more writes until
they take 8 ms. That case was not measured. The thread that replaces `io_uring` still has one write in flight.

The first version was 1 ms **worse**, and took 650 µs more CPU. `IoUring::submit` passes the number of all entries that the kernel has not read, which under the hook included the delayed ones. The writer took the
unexpected count for a failure, and fell back to the log's own syncs.

## The power-loss test and stalls of its host

`audit_power_loss` required every signature to wait for its sync, with the default `on_stall = "sign"`. That policy promises it only while no sync takes 100 ms.
In one CI run, all 5 nodes of two separate clusters logged that they had signed ahead of their logs, and the test failed on a signature of about 5 ms; we infer a stall of the host.
The test now sets `on_stall = "refuse"`, whose promise has no such condition. Its workload, faults and assertions are unchanged. A second model reader accepted that.
The default policy keeps its power loss in `audit_faults`, and loses the test under load with a replay and rotations.
