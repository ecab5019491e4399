# Hedging and reachability in the SDK

[Measured response times](measured-response-times.md) have since replaced the timing rules below.

## Problem

A paused or partitioned node keeps its connections open. With 40 ms between zones, ECDSA needs about 90 ms, and a request
must end within 300 ms although its entry node and one more holder are silent. Hedges must not amplify an overload.

## Options

- **A delay from the latency distribution.** Simple, and the Python SDK does this. But the distribution mixes 45 ms and
  90 ms requests and batches, so the delay is about 150 ms, and it rises when the cluster is slow. Not built in Rust.
- **Heartbeats to every node.** At 250 ms they cost 4,000 requests/s per idle client at 1,000 nodes, and still detect a
  pause too late for a hedge. Not built.
- **Probes on demand (chosen).** Any answer shows that a node is alive. After 15 ms without one, a request in flight sends
  `GET /livez`; when that is 15 ms plus two round trips late, it goes to 2 more holders. An overloaded node keeps answering
  something, so it causes no fast hedge. The latency-based delay remains for a node that answers probes only.

Hedges and retries have separate budgets, because retries for a key without a quorum would otherwise use up the hedges.

## Measurements

The harness with 12 nodes, 40 ms between zones, 400 signatures/s of the custody mix on keys of nodes 1 and 7, and pairs of
nodes paused or partitioned, on a shared machine (load average 110 to 330 on 32 cores). Each run has 4,888 requests; none
failed.

| Version | Faults | Maximum latency per run, ms |
|---|---|---|
| Checks on a fixed 15 ms tick | 2, with creations | 329 (2 requests over 300), 256, 288 |
| The same | 3 | 290, 264, 237 |
| Checks when the node's timers expire | 3 | 285, 260, 277 |

The two late requests were ECDSA requests sent 75 and 32 ms before a partition. I blamed the fixed tick, which rounds two
timers up by as much as 15 ms each, and removed it. **That gained nothing measurable** in the alternating runs of the last
two rows. I kept it because it also checks late requests every 100 ms instead of every 15 ms. By my estimate, the worst
case is a fault at the end of a request (85 ms), detection (35 ms), and a second coordinator that must itself hedge around
the silent signers (180 ms), so the margin at 40 ms is small, and most of it belongs to the coordinator.

## Creation

A creation first probes those of its holders that have not answered within 400 ms. If one fails, it probes all nodes at
once, so a silent zone costs two probe timeouts instead of one per unlucky draw.

My first version took a new request ID as soon as a holder of a creation in flight was unreachable. I assumed that the
abandoned creation would die. It usually settles when the holder returns: 2,100 requested keys became 2,514 with three short
pauses of one node, and 5,000 became 7,530 on an overloaded machine with 1,000 nodes. `create_keys` now keeps its IDs for
half its timeout. `create_key` still starts over at once, because its caller waits, and the cost is one surplus key.

## Hedges just above the peak rate

Seven nodes on 4 cores carry about 1,650 ECDSA signatures/s. At 1,900/s for 5 s, the audit logs showed how many signatures
were computed per request that was signed. Every node is slow then, so every hedge against slowness is waste.

| Version | Signatures per request | Goodput per second |
|---|---|---|
| One budget of 20% for all hedges | 1.53 | 1,280 |
| Loaded holders refuse a request that a live holder coordinates | 1.22, 1.23, 1.28, 1.28 | 1,473, 1,477, 1,399, 1,371 |
| Hedges against slowness get 1%, and are refunded when they win | 1.14, 1.13, 1.17 | 1,379, 1,418, 1,543 |

The last change halves the waste. Its gain in goodput is within the noise of the shared machine.
