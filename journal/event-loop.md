# The event loop: threads, wake-ups and the allocator

## Problem

The target for an Ed25519 signature is 440 us of CPU over all nodes, of which about 150 us may be plumbing. The
cryptography takes 140 us at the machine's best speed and 221 us at its median (`curve-arithmetic.md`). The first
working version took 520 to 675 us on a cluster that was not saturated.

## Method

The machine has 32 virtual cores and was shared with builds and simulations, which took between 6 and 25 of them. The
same binary varied by 30% from run to run, so alternating runs could not resolve small changes. Two small clusters
that run **at the same time** see the same background load and agreed far better, so every comparison below is such a
pair, unless it says otherwise. Compare figures only within a row. The commit "Try pacing, commit spacing and mimalloc
behind environment variables" has the switches.

Workloads, all with Zipf keys: *7* is 7 nodes at 6,000 Ed25519 signatures/s, *24* is 24 nodes at 15,000/s (the rate per
node of `cost-ed25519.toml`), and *mix* is 7 nodes at 1,500/s of the custody mix.

## Roofline

A signature needs 6 messages: the client's request and its response, and one request and one response for each of two
signers. The nodes make 5 of the sends and 5 of the receives, and hash each payload on 3 nodes. Sampling with call graphs
(workload *7*, 1 ms pacing, 494 us) gave:

| Part | Share | Lower bound |
|---|---|---|
| Cryptography | 44% | Not changed here. |
| Kernel: 5 sends and 5 receives | 12% | These 60 us. A link carries a frame every 19 ms at 30,000/s on 48 nodes, so almost no two frames can share a system call. |
| Kernel: sleep, `epoll`, other | 4% | 0 on a saturated core. |
| HTTP/2, routing, JSON | 10% | The API is HTTPS and JSON with one request per signature. |
| Protocol state machines | 9% | |
| Allocator, copies and unattributed | 9% | |
| TLS | 4% | About 1% is AES-GCM. |
| Driver, audit encoding, metrics, Tokio | 7% | |

So about 65 us are unavoidable with TCP, and the plumbing is at about 280 us on the busy machine: four times the bound,
spread so evenly that no function outside the kernel and the allocator has more than 2%. The same code takes 340 to
390 us in total on saturated cores. The difference is not in the instructions but in wake-ups and cold caches.

## Options

CPU per signature in microseconds, one figure per run.

| Change | Workload | Before | After | Median latency | Kept |
|---|---|---|---|---|---|
| Run signing jobs on the loop instead of always in a pool | 7 | 655, 669, 705 | 470, 482, 514 | unchanged | yes |
| Pace a busy loop at 1 ms | 7 | 521, 551, 548 | 454, 451, 441 | 1.7 to 4.0 ms | yes |
| The same | mix | 2,609, 2,040, 2,002 | 2,435, 2,047, 2,097 | 3.0 to 6.5 ms | no |
| Pace at 2 ms instead of 1 ms, with a budget of 2 ms instead of 0.5 ms | 24 | 562, 536 | 516, 484 | 4.6 to 7.1 ms | the interval |
| The same at 3 ms | 24 | 536, 548 | 464, 479 | 4.6 to 9.3 ms | no |
| Inline budget of 0.5 ms instead of 2 ms | 24 | 469, 503 | 480, 520 | unchanged | yes |
| The same | mix | 1,866, 2,085, 2,065 | 1,842, 2,075, 1,934 | up to 1 ms less | yes |
| mimalloc | 7 | 538, 526, 543 | 546, 535, 561 | unchanged | no: 8 MB more per node |
| Huge pages for the heap | 7 | 381, 435, 396 | 393, 419, 396 | | no |
| `SCHED_BATCH`, with pacing | 7 | 361, 385, 433 | 367, 359, 390 | | no: it also stops signing from preempting background threads |
| Fat LTO, one codegen unit, `panic = "abort"` | 7 | 478, 488, 463 | 453, 459, 433 | unchanged | no |
| The same | mix | 1,748, 1,987, 2,152 | 1,962, 2,019, 2,208 | | no: the main job is slower, and the link runs on one core for minutes |

**Pacing.** In a virtual machine, waking another core is an exit to the hypervisor: 9% of the nodes' samples were in the
one kernel function that ends a wake-up. A loop that has seen 2,000 events per second therefore sleeps for the rest of
its 2 ms interval instead of waiting in `epoll`. Senders then find it asleep on a timer and wake nobody, and it handles
about six events with warm caches. It does not pace while its jobs average over 140 us, which is the case with ECDSA.
Below the threshold nothing changes.

**Key creation.** These two changes were measured as the CPU seconds of a whole run that creates 10,000 keys on 48
nodes, with pacing on.

| Change | Before | After | Kept |
|---|---|---|---|
| At least 8 ms between small commits | 41.7, 42.8 | 41.0, 42.2 | no: 1.5% does not justify a delay in every repair |
| Hold small background frames for up to 5 ms under load | 42.2, 40.5 | 40.9, 40.3 | yes, for real networks, where a packet costs more; not measured there |

## Overload

Seven nodes were confined to 3 cores, where they carry about 8,000/s at 336 to 387 us, and were offered 16,000/s. On
saturated cores goodput is inversely proportional to the CPU per successful signature.

| Inline budget per turn | CPU per successful signature | Peak RSS |
|---|---|---|
| 0.5 ms | 394, 365, 375 | 33 MB |
| 2 ms | 354, 392, 472; 439, 332; 421, 438 | 33 MB |
| 8 ms | 484, 484 | 33 MB |
| unlimited | 1,583, 1,030 | 77 MB |

With 0.5 ms, the peak took 343, 336 and 349 us, so goodput at twice the peak is 87 to 93% of it. With no limit the cluster
collapses: each turn finishes all its jobs, so the protocol never sees a backlog and refuses nothing. The queue moves
into the sockets, and requests are served after their clients have given up.

## Wrong guesses

- glibc's allocator had 10% of the samples, so another allocator should have saved most of that. mimalloc's allocation
  function then had 5% by itself, and the total did not move. The cost is probably the first touch of cold memory.
- Spilling jobs to the pool looked like pure waste on a saturated machine. It is what makes overload visible.
- The first runs at 45,000 to 55,000/s had latencies of seconds, which looked like a fault of the nodes. But they were
  idle half of the time and refused almost nothing. The queue was in the load generator: glibc grew its threads' heaps
  with `mprotect`, which blocked all of them. With mimalloc the harness takes 92 us per request instead of 160 (separate
  runs, not paired). So mimalloc is in the harness and not in the node.

## Result

All runs have 48 nodes, 12,000 keys and 5 s of load, which is shorter and smaller than the scenario files. Other programs
used 7 to 16 cores. Each figure is one run. From 45,000/s, a node is destroyed and rebuilt under the load.

| Offered rate | CPU per signature, us | Maximum latency, ms | Rebuild of about 1,250 shares, s |
|---|---|---|---|
| 30,000/s | 458, 501, 437 | 24, 38, 23 | |
| 45,000/s | 418 | 161 | 0.22 |
| 52,000/s | 377, 349 | 57, 80 | 0.22, 0.14 |
| 60,000/s | 393 | 4,055: a miss | 3.7 |

At 30,000/s the target of 440 us is missed in two runs of three, and the plumbing is well above 150 us. At 60,000/s the
nodes and the load generator need about 29 cores and got about 21; that rate was not tried on an idle machine. Doubling
the generator's threads to 16 gained nothing at 52,000/s (the first run of that row, and the last at 30,000/s) and was
not kept.

## Longer pacing

The threshold of 2,000 events per second was close to the rate of a typical node in `cost-ed25519.toml`. The commit `2ec898f`
has the switches. Clusters of 10 nodes at 5,000 Ed25519 signatures/s ran at the same time, 3 times.

| Threshold per second | Interval, ms | Inline budget, ms | CPU per signature, us | Median latency, ms |
|---|---|---|---|---|
| 2,000 | 2 | 0.5 | 540, 524, 524 | 5 |
| 1,000 | 2 | 0.5 | 448, 447, 438 | 6 |
| 1,000 | 2 | 2 | 448, 438, 461 | 6 |
| 1,000 | 4 | 0.5 | 423, 413, 412 | 11 |
| 1,000 | 4 | 2 | 401, 395, 394 | 11 |
| 1,000 | 8 | 4 | 351, 351, 378 | 18 |

The loop now paces at 2 ms from 1,000 events per second and at 4 ms from 2,000, with half the interval as its budget. Against
its parent that took 643, 630 and 633 us instead of 755, 713 and 736. An interval of 8 ms would take p99 above 25 ms. The
frame size replaced the job duration as the test for ECDSA, since the latter depends on the processor.

I expected a higher peak rate too. On a saturated Zen 3 the gain was 2 to 5%: queues already batch the events there.

mimalloc and jemalloc, preloaded, again gained nothing for Ed25519 (462 to 504 and 468 to 503 us, against 468 to 490). For
ECDSA mimalloc saved 4%, and jemalloc cost 11%.

## Pacing by load

The rule above recognized ECDSA by its large frames. Five-holder ECDSA has 24 small ones, so lightly loaded nodes paused on each
of its 3 delays. And a pause of 4 ms combines little where packets cost the most: at 25,000/s on 48 machines, a link carries a frame
about every 6 ms, and a packet costs 0.2 to 0.35 ms of CPU. One packet per frame would need 80 to 140 cores of the 96.

The loop now measures the share of time in which it is not parked. That is elapsed time, so it also grows when the network stack or
another process takes the core. From 25% to 60%, a *write interval* per link grows from 0 to 10 ms. The first frame after a quiet
interval leaves at once, so only a link that has something to combine delays anything. The pause between wake-ups is the same
interval, up to 2 ms. This replaced the event count, the frame size, and the write credits of `scaling.md`.

**Separate machines.** 48 with 2 cores, all variants on the same ones, **one ramp of 20 s each**: the custody mix up to 42,000/s
(437,000 requests), and one ECDSA key up to 10,500/s (110,000). Single late requests are noise there; totals are not.

| Variant | Mix: missed | p99 at 4,000/s; 32,000/s, ms | Segments per signature | One key: missed | Median at 6,000/s, ms |
|---|---|---|---|---|---|
| No pacing of signing | 48,715 | 22; 1,023 | 9.6 | 39,651 | 198 |
| A: quadratic from 25% to 75%; writes 10 ms, wake-ups 4 ms | 306 | 26; 116 | 7.7 | 2,511 | 47 |
| A, with wake-ups at 1 ms | 265 | 18; 156 | 7.8 | 12,199 | 43 |
| A, with writes at 4 ms | 264 | 18; 153 | 8.8 | 256 | 28 |
| A, and responses to clients wait too | 161 | 18; 111 | 7.8 | 2,658 | 50 |
| Linear from 20% to 60%; writes 10 ms, wake-ups 2 ms | 0 | 22; 101 | 7.1 | 611 | 42 |

The last row was kept, with three changes that were not measured alone:

- It starts at 25%, to spare the hottest holders of `brief`.
- A link with 32 waiting signing frames is written at once, since a hot key did best with short intervals.
- An interval under 1 ms counts as none. Short pauses took 5 to 7% of a profile.

On other, slower machines that version missed 1,663 of the mix, the first at 27,700/s, and 8,663 on one key, the first at 7,300/s.
No variant reached a p99 of 15 ms at 4,000/s.

**One idle machine** with 32 cores and without AVX-512 IFMA, 3 alternating runs. `brief` was shortened to 10 s and 20,000 keys, and
the hot key ran for the first 6 s of a new cluster. The old rule is commit e828259, which also lacks range repair and the VOLE pools;
only the other rows differ by one switch.

| Scenario | Variant | Median, ms | p99, ms | Maximum, ms | CPU per signature, us |
|---|---|---|---|---|---|
| `brief` | The old rule | 5.9 to 6.9 | 16.3, 13.5, 15.1 | 24, 22, 23 | 1,810 to 1,906 |
| | By load | 2.5 to 2.6 | 6.7, 9.0, 8.6 | 16, 17, 15 | 2,223 to 2,410 |
| | No pacing | 2.4 to 2.5 | 6.3, 7.2, 5.9 | 12, 16, 13 | 2,234 to 2,547 |
| | By load, with unlimited background slices | 2.4 to 2.6 | 11.9, 34.4, 6.9 | 43, 103, 15 | 2,187 to 2,482 |
| One key, 8,000/s | The old rule | 23 to 24 | 40, 40, 40 | 53, 53, 56 | 849 to 858 |
| | By load | 21 to 22 | 119, 139, 30 | 201, 264, 42 | 939 to 1,095 |
| One key, 16,000/s | By load | 26 to 28 | 171, 150, 411 | 587, 583, 701 | 975 to 1,028 |

So a node with spare capacity now spends about a fifth more CPU, for less than half the median latency. This processor misses the p99 of
4 ms even without pacing. At 16,000/s each holder used about 3 cores, and 0.6 to 1.4% of the requests were late. The cause of the longer tail at
8,000/s was not found; the first filling of the VOLE pools is the suspect. At 30,000 Ed25519 signatures/s the machine was saturated
in every variant, at 905 to 1,012 us.

## Background slices

Frames and results of a recovery ran on the loop in their order of arrival. They now wait, undecoded, for a slice of 0.25 ms after each
turn. The table above has the gain. Wrong guesses:

- **A fixed share for background work.** Under full load, a pause of 7 times the slice followed it, up to 30 ms, and a background write waited
  up to 30 ms too. A recovery takes such delays for a queue on its link. A zone's rebuild at 4,000/s took 6.7 to 12 s, in a run in which one machine
  also lost 45% of its time to its host. With both limits at 10 ms, on other machines, it took 0.7 to 1.0 s, and no request was late.
- **Background frames are not all optional.** The refills that replace used VOLEs are most of a node's bytes while a zone is down. One ramp each
  to 9,000/s with a zone cut off missed 300 requests with the pauses, the first at 6,300/s, and 39 with no pacing of writes. It missed none with those
  refills at signing priority, and none without the pauses (and with one worker thread, in batches of 2 ms). The pauses were removed, since refills at signing
  priority would queue ahead of small messages on a distant link. The first of those runs followed an overload without a restart, so the evidence is weak.
- **Dealings need 30 ms.** Creating 60,000 keys on 48 machines took 11.1 and 12.8 s with that write interval, and 10.2 and 12.6 s with 10 ms.
  It was not tried on 1,000 machines, where `scaling.md` found a gain over 5 ms.

**Slices do not protect signing on a machine that all nodes saturate together.** `zone-rebuild-burst`, shortened to 24 s, ran on 32 cores
without AVX-512 IFMA. With the pauses, 18,214, 9,999 and 14,253 of 83,821 requests were late; without them (b64fdd8), 13,803, 15,779 and
15,848. None was late outside the rebuilds, which took 6.9 to 8.4 s. The cause was not isolated. The whole of `hot-key` passed there 3
times of 3, with a p99 of 43, 41 and 91 ms, and a maximum of 107, 112 and 256 ms.

## What remains per signature

Call-graph samples of all node threads, on a busy machine, in percent:

| | Kernel | Cryptography | Protocol | Allocation and copies | Node crate | TLS | Tokio | HTTP and JSON | Audit thread |
|---|---|---|---|---|---|---|---|---|---|
| Five-holder ECDSA, 5 nodes, 2,000/s | 27 | 28 | 12 | 9 | 6 | 5 | 5 | 7 | 2 |
| Ed25519, 7 nodes, 3,000/s | 28 | 25 | 10 | 10 | 6 | 4 | 6 | 8 | 2 |

No caller has more than 0.8% in allocation and copies, and no function of the protocol more than 1%, so none was changed. The kernel's
part is sends, receives and wake-ups, which only the pacing above reduces.
