# Where the main job's time goes

## Method

48 virtual machines with 2 cores (EPYC with IFMA) in 3 zones, 60,000 keys, and 4,000 signatures/s of the custody mix on Zipf keys, from one more machine with 8 cores.
`benchmarks/time-breakdown/sample` read each machine's kernel counters and node metrics twice a second, and `report` gives their distribution over the machines.
The times of rebuilds and requests are from `keymend-harness remote merge`. The sampler itself counts as "outside the node".

- **Computing** is the node's user mode. **Sending** is its kernel mode, and all CPU time outside it: mostly the tunnels that carry the packets, and also the loop device of the disk.
- **Disk** is idle time with I/O outstanding. **Withheld** is steal time. **Waiting** is all other idle time. The five add up to the machine's 2 cores.

## At eed31429, one run

| Phase | Limit | Half done | 90% | Last | Computing | Sending | Disk | Withheld | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Create 60,000 keys | 1.6 s | 13 s | 13 s | 13 s | 23% | 40% | 3% | 12% | 22% |
| Sign, all nodes up; median, and slowest 1% | 6.5 ms | 11.7 ms | | 55 to 93 ms | 7% | 26% | 6% | 11% | 50% |
| Sign, a zone is 150 ms slow | 6.5 ms | 15 to 16 ms | | 105 to 366 ms | 12% | 23% | 2% | 9% | 55% |
| Sign, a zone is cut off; the other 32 machines | 7.2 ms | 20 to 22 ms | | 75 to 116 ms | 17% | 29% | 3% | 16% | 35% |
| Rebuild one node's 6,228 shares; that machine | 0.1 s | | | 0.81 s | 41% | 38% | 0% | 6% | 15% |
| Rebuild a zone's 100,000 shares; its 16 machines | 0.1 s | 0.81 s | 0.94 s | 1.19 s | 20% | 28% | 1% | 11% | 40% |
| That zone is ready: it has its OT setups too | 0.6 s | 12.4 s | 15.4 s | 15.6 s | 11% | 27% | 2% | 18% | 41% |
| Sign at 21,600/s, the last interval without a late request | 6.5 ms | 49 ms | | 123 ms | 22% | 42% | 1% | 12% | 23% |

How the limits are counted:

- A signature needs 2.5 round trips, of which the median was 2.1 ms, one disk write of 0.5 ms, and 0.7 ms of arithmetic in series; with three holders, 1.4 ms.
- The arithmetic of a creation took 2.6 ms of the background threads, and there are 96 cores.
- A share costs its replacement 28 µs when it does nothing else ([large stores](large-stores.md)), and it has 2 cores. Six round trips add 13 ms.
- The setups took 4.9% of a core on each replacement for 12 s.

Why the last ones were last:

| Phase | Cause |
|---|---|
| Creation | No tail: every key needs all 5 holders, so all machines finish together, at the pace of the slowest, whose host withheld 43%. A key costs 7.3 ms in the nodes and 5.9 ms outside |
| Healthy signing | Slower machines. The median machine lost 7% of its cores and its neighbour answered in 2.1 ms; the worst lost 61%, and the worst round trip was 11.6 ms. No request waited in a node's queue |
| A slow zone: 421 late, up to 866 ms | A fault beside a slower machine. Node 35, in a healthy zone, lost 1.1 to 1.6 of its 2 cores. A key with it and 2 slow holders has no 3 prompt ones |
| A cut zone: 2 late, up to 312 ms | More work: the three-holder protocol sends 470 MB/s instead of 32, and the busiest machine has 2.8 times the median's traffic |
| A zone's shares | Slower machines; the tail is 0.25 s |
| A zone's setups | Waiting by design, as read from `background.rs`: setups and pool refills share one slot per node, and each job is followed by a pause of 4 times its duration. Signing with five holders does not wait for them |
| The peak | Waiting by design: every node paces its writes by 10 ms per hop, for 7.6 TCP segments per signature over the ramp, against 15.6 in the run at 4,000/s. The first request was late at 25,100/s, and the goodput peaked at 28,600/s |

## At 71357b71, after the planner's and the SDK's changes

The second of three runs; [scaling.md](../docs/reference/scaling.md#48-machines-with-2-cores) has all three. The hosts were others, with more steal time. The limit of a signature is 8.5 ms at their round trip of 2.9 ms.

| Phase | Limit | Half done | 90% | Last | Computing | Sending | Disk | Withheld | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Create 60,000 keys | 1.6 s | 15 s | 15 s | 15 s | 21% | 37% | 3% | 13% | 27% |
| Sign, all nodes up; median, and slowest 1% | 8.5 ms | 16 to 18 ms | | 84 to 121 ms | 8% | 25% | 4% | 16% | 48% |
| Sign, a zone is 150 ms slow | 8.5 ms | 16 to 18 ms | | 91 to 150 ms | 11% | 23% | 2% | 11% | 52% |
| Sign, a zone is cut off; the other 32 machines | 9.2 ms | 12 to 16 ms | | 99 to 251 ms | 15% | 27% | 3% | 11% | 44% |
| Rebuild a zone's 100,000 shares; its 16 machines | 0.1 s | 1.16 s | 1.29 s | 1.30 s | 19% | 33% | 1% | 12% | 35% |
| That zone is ready | 0.6 s | 10.5 s | 11.5 s | 12.5 s | 11% | 25% | 3% | 17% | 44% |
| Sign at 18,300/s | 8.5 ms | 55 ms | | 202 ms | 21% | 39% | 1% | 17% | 22% |

The shares of time have not changed, and the late requests again came with a starved machine in a healthy zone:

| Late requests | That machine, and what its host withheld |
|---|---|
| First run, 3,417 in the zone's faults | Node 44, 67 to 71%. It holds the three keys with the most late requests |
| Second run, 145 after the zone's destruction | Node 35, 53%. It holds the hottest key, which had 151 of the run's 200 |
| Third run, 227 in the cut | Nodes 19, 14 and 7, 50 to 61% |
| The cut of 5 minutes, 1,036 | Not established: no machine lost over 36% on average |

**The first late request of the ramp came earlier,** at 18,050/s instead of 25,100, with a zone cut off later, at 4,270/s instead of 2,300. Past it, more requests were on time: 32,550/s instead of 28,600, and 11,080 instead of 10,400.
One run each on different hosts cannot attribute either to the code.

## A million shares per node, at 4e8bd5df, one run

48 machines with 4 cores, in zones 30 ms apart, with 10 million keys. A rebuild has one machine, so its row shows that machine. Its limit is the 6.9 s that the replacement needs alone on 4 cores.
The limit of a signature is 1.5 round trips between zones, and the 3 ms to and from the client.

| Phase | Limit | Time | Computing | Sending | Disk | Withheld | Waiting | Why it took longer |
|---|---|---|---|---|---|---|---|---|
| Sign; median, and slowest 1% | 48 ms | 50 and 156 ms | 7% | 19% | 4% | 14% | 57% | The slowest machine lost 72% of its cores |
| Rebuild beside a frozen disk | 6.9 s | 13.9 s | 48% | 33% | 1% | 3% | 15% | The replacement is busy, a third of it with packets |
| Rebuild beside a throttled helper | 6.9 s | 16.6 s | 44% | 33% | 1% | 3% | 19% | The same |
| Rebuild in a flapping zone | 6.9 s | 19.4 s | 32% | 27% | 1% | 4% | 36% | It repaired almost nothing for 7 s, around the cuts |
| Rebuild beside a lossy helper | 6.9 s | 29.7 s | 25% | 17% | 1% | 47% | 9% | A slower machine, and 12 s before the first range |

## What follows from it

- Healthy signing is at about twice its limit, and creations and the brief's rebuilds are 8 to 12 times theirs. Machines wait half of the time, for requests and for each other's round trips, so less CPU would not lower the median.
- On these machines, a packet costs more than the arithmetic. At the peak, no function of the node has over 2% of a machine's samples, and the machines use 1.3 of their 2 cores while 0.2 are withheld.
  So the target of 40,000/s needs fewer packets or a network without tunnels, and no further arithmetic.
- With a zone cut off, the goodput reached 10,400/s at 1 GB/s in total, but single requests were late from 2,300/s on, beside a machine that lost 62% of its cores.
- The late requests of a faulty zone need a second fault, the starved third holder. No choice of signers avoids it: every other set includes a slow holder.

## At 6f5ce54e, before the speed work of 0.2.0-alpha.5

One run on 48 machines with IFMA, whose median round trip was 2.1 ms. `probe-pauses` ran on every core, and `attribute-late` matched each late request with its holders' machines.
The limits are those above. The hosts withheld 13% of the cores on average, 36% at the 90th percentile, and 54% of node 26.

| Phase | Limit | Half done | 90% | Last | Computing | Sending | Disk | Withheld | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Create 60,000 keys | 1.6 s | 22.5 s | 22.5 s | 22.5 s | 18% | 36% | 3% | 12% | 30% |
| Sign, all nodes up; median, and slowest 1% | 6.5 ms | 11 to 13 ms | | 51 to 84 ms | 7% | 25% | 5% | 13% | 49% |
| Sign, a zone is cut off; the other 32 machines | 7.2 ms | 13 to 16 ms | | 95 to 210 ms | 17% | 28% | 3% | 10% | 43% |
| The same at 8,000/s | 7.2 ms | 21 to 22 ms | | 103 to 111 ms | 26% | 38% | 1% | 6% | 28% |
| Rebuild a zone's 100,000 shares, from the start of the processes | 0.1 s | 1.4 s | 2.8 s | 3.9 s | | | | | |
| That zone is ready; its 16 machines | 0.6 s | 15.2 s | 19.5 s | 19.9 s | 11% | 25% | 2% | 16% | 45% |
| The 3 s after a power loss of all nodes | | | | 4 s for the backlog | 29% | 38% | 1% | 14% | 18% |

| Late requests | Why |
|---|---|
| 52 of 420,000 at 4,000/s, beside the slow, cut or destroyed zone | Each has a healthy holder whose host withheld over a third of its cores, mostly node 26. No pause exceeded 110 ms. Many took 300 to 420 ms in one attempt: each wake-up of such a machine is slow, and a signature needs many in series |
| The ramp with a zone cut off: 20 below 8,900/s | The same, with nodes 16 and 22 |
| That ramp from 9,300/s on | More work: the hottest key's holders use 1.65 cores and lose 0.25. The 99th percentile reaches 3.4 s before refusals set in, and 5,600 requests fail |
| After the power loss: new requests for 2 s; 95 failed as `overloaded` before their timeout | The nodes serve after 0.2 s, but lack five-holder seeds for 1.5 s. The backlog takes the three-holder protocol with empty pools, at 1 GB/s, and half of those attempts follow a failure |

What follows:

- A three-holder signature sends 165 to 175 KB, not the 117 that it needs, because the pools fill their surplus during the outage. Fewer bytes, and fewer wake-ups in series, come first.
- A returning zone waits: its background threads use 6% of a core. So does a creation, for its slowest holder.
- After a power loss, the machines are busy with the wrong protocol.

## At ba1d1eef, after the pools', the returning nodes' and the SDK's changes

One run on other machines with IFMA, whose hosts withheld 7% of the cores.

| Phase | Limit | Half done | 90% | Last | Computing | Sending | Disk | Withheld | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Create 60,000 keys | 1.6 s | 13.1 s | 13.1 s | 13.1 s | 25% | 22% | 2% | 4% | 48% |
| Sign, all nodes up; median, and slowest 1% | 6.5 ms | 11 to 16 ms | | 45 to 67 ms | 8% | 25% | 5% | 7% | 55% |
| Sign, a zone is cut off; the other 32 machines | 7.2 ms | 13 to 16 ms | | 51 to 101 ms | 16% | 29% | 3% | 8% | 44% |
| The same at a constant 8,000/s | 7.2 ms | 25 to 33 ms | | 93 to 1,491 ms | 25% | 38% | 2% | 7% | 28% |
| Rebuild a zone's 100,000 shares | 0.1 s | 0.86 s | 0.96 s | 0.97 s | | | | | |
| That zone is ready; its 16 machines | 0.6 s | 1.83 s | 1.91 s | 1.95 s | 35% | 28% | 1% | 3% | 33% |
| The 2 s after a power loss of all nodes | | | | 2.2 s for the backlog | 34% | 42% | 1% | 14% | 10% |

| Late requests | Why |
|---|---|
| 12 at 4,000/s, beside the slow or cut zone | Each has a holder whose host withheld over a third of its cores |
| 3,817 of 200,000 at 8,000/s | More work. Nodes 26 and 31 hold the two hottest ECDSA keys, and sign about 1,200/s each at 0.8 ms. With 0.66 cores of tunnels and 0.22 withheld, they have no idle time. A small excess then became a 99th percentile of 1.4 s for 6 s |
| After the power loss: new requests for 1.5 s; none failed | For one second, 5,000 attempts per second still take the three-holder protocol |

On node 26, no function has over 3.5% of the samples. The event loop takes 25%, the VOLEs 18%, the signing jobs 15% and the tunnel 14%.

## At c59fdaa8, after all changes, without AVX-512

The first of three runs; [margin-results.md](margin-results.md) has all three, and those of a082da2f between them. The shares of time differ by at most 4 points between the runs.
The limits of the arithmetic are those of machines with IFMA.

| Phase | Limit | Half done | 90% | Last | Computing | Sending | Disk | Withheld | Waiting |
|---|---|---|---|---|---|---|---|---|---|
| Create 60,000 keys | 1.6 s | 12.5 s | 12.5 s | 12.5 s | 40% | 36% | 1% | 6% | 16% |
| Sign, all nodes up; median, and slowest 1% | 6.5 ms | 16 ms | | 54 ms | 8% | 28% | 6% | 4% | 54% |
| Sign, a zone is cut off; the other 32 machines | 7.2 ms | 16 ms | | 90 ms | 19% | 31% | 4% | 5% | 41% |
| The same at 8,000/s | 7.2 ms | 40 ms | | 1,065 ms | 31% | 42% | 1% | 5% | 21% |
| Rebuild a zone's 100,000 shares | 0.1 s | 1.25 s | 1.40 s | 1.71 s | | | | | |
| That zone is ready; its 16 machines | 0.6 s | 2.80 s | 3.11 s | 3.15 s | 31% | 34% | 1% | 5% | 29% |
| The 2 s after a power loss of all nodes | | | | 2.05 s for the backlog | 36% | 45% | 0% | 15% | 5% |

Creations, a returning zone and the backlog no longer mostly wait: the machines compute and send for 65 to 81% of the time. At 8,000/s, the last ones are the hottest key's holders, which have more work.
