# Slow and lossy nodes on one machine

**Problem.** On 48 separate machines, a zone that was only 150 ms slow made 8,120 requests late in 15 s. No scenario could express that. The harness's TCP proxy
can stall bytes, but it ends TCP, so no sender ever saw a lost packet.

## Packets

| Option | Verdict |
|---|---|
| `netem` | The test machine's kernel lacks it |
| Netfilter's `statistic` match | Loss only, and it needs `iptables` |
| Stalls in the proxy that imitate retransmission | Not real loss: no congestion window, no backoff |
| A namespace and a veth pair per node | Every packet crosses a bridge, and the socket statistics and the cluster's loopback addresses would have to change |
| Redirect only during a fault | It runs `ip` at the fault's time, and reorders packets at `heal` |
| **One namespace per run, and a TUN device and a thread for each node that a packet action names** | Chosen. A routing rule selects by source address, the thread writes the packet back, and other nodes pay nothing |

A proxied connection has two legs with the target's source address. The proxy dials from 127.0.0.2, whose packets bypass the devices, so a delay applies once.
Jitter keeps the order per connection. One FIFO per node would turn it into a constant at thousands of packets per second.

**Cost.** In 22 s at 4,000 signatures/s, the harness took 22 to 23 s of CPU time without a device (`zone-slow-disks`), 25 to 26 s with one, and 38 to 45 s with 16.
A third of the cluster's packets thus cost about one core, beside 14 to 21 for the nodes. That includes the receivers' TCP processing, which runs in the writing thread.

## CPU

`throttle_cpu` stops the process for a part of each 100 ms. A cgroup quota needs privileges and differs between versions 1 and 2; stopping also gives the same fraction for any number of cores.
A pause, a snapshot and the throttle each hold their own reason, so that none resumes the process for another.

`cores_per_node` uses affinity. 48 nodes with 2 cores must share 32, and round robin would give nodes 3 and 19 the same pair, whatever their keys. The harness samples the load's keys,
and assigns the least loaded cores from the busiest node down. It does not foresee the load that a fault shifts.

## Credentials

1,000 SDK instances on 48 nodes need 48,000 descriptors, and the test machine allows 20,000. A client name therefore has at most 128 instances, and further credentials share their connections through
`Client::with_signing_key`. The nodes see every credential, but fewer connections than 1,000 processes would open.

## What 0.2.0-alpha.3 does

Nodes of 35302c95 under the harness of 438d6560, whose SDK routes alike. Three runs on an idle 32-core EPYC without AVX-512 IFMA; [performance.md](../docs/reference/performance.md) has the latencies.
The counts are late or failed requests.

| Scenario | One machine, 3 runs | 48 machines, 1 run |
|---|---|---|
| `node-rebuild` | 0; 0; 0 | 15 |
| `node-packet-loss` | 0; 0; 0 | 87 |
| `zone-packet-loss` | 0; 0; 0 | 5 |
| `zone-slow-disks` | 0; 0; 0 | 9 |
| `zone-delay` | 5,459; 4,471; 15,179 | 8,120 |
| `zone-cut` | 8,759; 2,690; 5,244 in 60 s | 4,242 in 20 s |
| `zone-rebuild` | 5,954; 10,572; 7,054 | 5,530 |
| `large-rebuilds` | 2; 3; 7 | |
| `hot-key` | 0; 0; 0 | |
| `zone-rebuild-burst` | 14,650; 10,738; 17,290, with rebuilds of 11.6 to 13.9 s | |

- The three large failures reproduce in size, and each starts within 0.1 s of the fault. In `zone-rebuild` and `zone-rebuild-burst` that is the destruction, before any repair.
- The small counts do not. About 20 also occurred between the faults on separate machines, where hosts stalled. **The 87 under 10% loss are not reproduced**; the maximum here was 193 ms. Untested explanations: loopback's
  round trip and large segments make retransmissions rarer and faster.
- `hot-key` passed here, although it fails on other machines.
- In `large-rebuilds`, the rebuilds took 6.3 to 8.5 s in the flapping zone, 4.4 to 4.8 s beside the throttled helper, 3.5 to 3.8 s beside the lossy one and 3.7 to 4.2 s beside the stalled one. Each run's first late request came during the throttle.
- Enrolling or revoking a client under the load of `brief` took 18 to 57 ms.
- The steal time was at most 2 s per scenario, except in 4 of 37 scenario runs (3.8 to 32 s). The 5-minute `zone-cut` has not run.

**Wrong guess.** Creating the sync hook's directory only for nodes that use it seemed harmless. The leak scan lists that directory, and failed without it.
