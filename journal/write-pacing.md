# When the event loop paces its writes, and how long background threads delay it

## Problem

[Pacing](event-loop.md#pacing-by-load) began at a busy share of 25%, and delayed each hop by up to 10 ms from 60%. The holders of a hot key reach that with capacity to spare.
The share is elapsed time, so it includes the wait for a core. Pacing was the suspect for the median of 20 ms on separate machines, and for harm on shared cores.

## Method

12 nodes signed the custody mix on Zipf keys for 5 or 6 s, on 8 cores of an Ice Lake virtual machine, with their data on tmpfs. The variants are switches in one binary, and
alternated. Compilers loaded the other cores, so single runs differ widely. Each cell lists 3 runs, and each series has its own row for the old rule.

| Rate | Signal and range | Median, ms | p99, ms | CPU, µs | Segments per signature | Late |
|---|---|---|---|---|---|---|
| 1,300/s | Elapsed, 25 to 60% | 2.9; 4.6; 3.4 | 12; 13; 12 | 2,517; 2,831; 2,711 | 15 to 17 | 0 |
| | CPU time, 45 to 75% | 2.5; 2.5; 2.6 | 7; 8; 9 | 2,675; 2,629; 2,661 | 16 to 18 | 0 |
| 4,200/s | Elapsed, 25 to 60% | 26; 26; 26 | 44; 42; 43 | 1,255; 1,283; 1,263 | 5 | 0 |
| | CPU time, 45 to 75% | 13; 13; 13 | 36; 34; 34 | 1,421; 1,444; 1,374 | 10 to 11 | 0 |
| 5,600/s | Elapsed, 25 to 60% | 38; 42; 42 | 90; 78; 75 | 1,088; 1,062; 1,099 | 2.4 | 0 |
| | CPU time, 45 to 75% | 40; 395; 400 | 86; 4,735; 4,581 | 1,194; 1,520; 1,525 | 5 to 7 | 0; **23,676; 20,180** |
| 5,600/s | Elapsed, 25 to 60% | 34; 44; 214 | 70; 95; 5,094 | 1,028; 1,060; 1,382 | 2.4 to 2.8 | 0; 0; **8,841** |
| | Elapsed, 40 to 60% | 48; 40; 49 | 110; 1,424; 1,991 | 1,005; 1,183; 1,270 | 2.5 to 3.3 | 0; **3,076; 8,164** |
| | Elapsed, 45 to 65% | 53; 44; 295 | 113; 107; 5,373 | 1,049; 1,050; 1,621 | 2.7 to 3.4 | 0; 0; **16,450** |
| 1,300/s | Elapsed, 25 to 60% | 2.9; 2.9; 2.3 | 15; 11; 12 | 2,624; 2,601; 2,126 | 13 to 17 | 0 |
| | Elapsed, 45 to 65% | 3.1; 2.6; 2.9 | 14; 10; 11 | 2,872; 2,557; 2,598 | 17 to 18 | 0 |
| 1,300/s | Elapsed, 25 to 60% | 2.3; 2.5; 3.8 | 7; 8; 12 | 2,359; 2,517; 2,673 | 15 to 19 | 0 |
| | Elapsed, 55 to 70% | 2.4; 2.3; 2.8 | 6; 6; 8 | 2,523; 2,616; 2,575 | 14 to 18 | 0 |
| 5,300/s | Elapsed, 25 to 60% | 31; 35; 49 | 51; 63; 80 | 1,066; 1,077; 959 | 2.4 to 3.3 | 0 |
| | Elapsed, 55 to 70% | 24; 19; 31 | 60; 47; 75 | 1,157; 1,172; 953 | 6 to 8 | 0 |

## Decision

**CPU time was a wrong guess.** It is the best variant at moderate load, and the commit "Pace signing frames by CPU time, and only near saturation" has it. But on a saturated machine no
thread gets much CPU time, so pacing stays weak where it saves the most, and the cluster collapsed at a rate that the old rule carried. Tunnels that take a node's cores should have the same effect.

The signal is elapsed time again, and signing frames are paced from **50 to 65%**. That lies between two measured variants and was not run by itself. Background frames keep the old range.

**The median on separate machines was not measured again.** Pacing may not be its cause: in [the earlier ramps](event-loop.md#pacing-by-load), the p99 at 4,000/s was 22 ms with and without it.
`keymend_write_interval_seconds` now shows whether a node paces.

## The time slice of background threads

A nice value limits a thread's share, but not how long it keeps a core. In a C program on one core, 3 threads woke every 0.5 to 2.5 ms for 150 µs, beside 2 threads of nice 10 with jobs of 200 µs.
The kernel has 250 ticks per second.

| After each background job | p99 of the wake-up delay, ms | Background work beside 3 spinning threads |
|---|---|---|
| Nothing | 6.4; 7.6; 6.6 | 1 |
| `sched_yield` | 0.8; 1.0; 2.1 | **0.07** |
| Reading the thread's CPU time, which makes the kernel check the time slice | 2.0; 2.5; 2.2 | 1 |
| That, with a time slice of 0.34 ms | 0.8; 0.7; 0.6 | 0.96 |

A longer time slice, so that a waking thread has the shorter one, changed nothing. The pools now use the last row, with 0.4 ms. With 600 signatures/s and 300 creations/s on the 12 nodes,
the p99 was 16, 13 and 13 ms instead of 15, 26 and 18, and the maximum 26 to 27 ms instead of 28 to 55. The median and the CPU time were within the noise. A job of several milliseconds still keeps its core until a tick.

## Quiet links, and the pause between wake-ups

To imitate the separate machines, 48 nodes with 2 cores each signed 4,000/s on Zipf keys with an ECDSA key first. Each packet of a node was delayed by 1 ms, and a preloaded library made each `send` sleep for 120 µs,
since packets cost that much there. The nodes shared an idle 32-core EPYC without IFMA. Each cell has 3 alternating runs of 6 s.

| Variant | Median, ms | p99, ms | CPU, µs | Segments per signature |
|---|---|---|---|---|
| Every link of a busy node is paced | 15.6; 14.3; 14.8 | 42; 39; 43 | 2,892; 2,841; 2,880 | 16.4 to 16.8 |
| Only links with a frame per interval | 13.8; 14.3; 13.8 | 40; 41; 39 | 2,833; 2,851; 2,820 | 16.1 to 17.3 |
| That, and no pause between wake-ups | 12.5; 11.6; 12.7 | 36; 38; 40 | 3,032; 2,949; 2,953 | 16.5 to 16.9 |

At this rate the holders of the hottest key are paced, and they take part in about 40% of all signatures. Their other links carry 25 frames per second. By calculation, an interval of 10 ms there delays a fifth of the
frames and saves 3% of the packets; at one frame per interval it saves 27%. So a link below that rate is no longer paced.

The pause cost 1.7 ms and saved 5% of the CPU time. It now begins at a busy share of 70%, above the range of the write interval, which keeps it for a saturated node. That range was not run by itself.

**Pacing explains only 3 of these 15 ms.** We expected most of them. The rest was not divided further; it includes the 4 delays, up to 8 sends in series, and the harness's own forwarding of each packet.
