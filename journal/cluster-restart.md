# The backlog after a restart of all nodes

## Problem

On 48 machines with 2 cores at 4,000 signatures/s, all nodes lost power. At 6f5ce54e, the backlog ended 4 s after the processes had started, new requests were late for 2 s,
and 95 requests failed before their timeout. The targets are 2 s, 0.5 s and none.

**The limit.** An outage of 5 s leaves 20,000 calls. That cluster signs about 22,000 per second with five holders, so it needs 1.1 s beside the new ones. With three holders it would need 7 s.

## Where the time went

| Phase, on those machines | Half; 90%; last of the nodes, s | Waiting for |
|---|---|---|
| The process has loaded its store, and listens | 0.15; 0.47; 1.36 | The spread of the starts. The audit ring's recovery is on another thread |
| It has merged a majority's state, and serves | 0.38; 0.68; 2.11 | Handshakes, on a background thread |
| Five holders sign | about 2 | A tick and 3 batches of 200 ms, on cores that three-holder ECDSA saturated |
| The backlog has ended | 4 | The SDK: 64 permits, which each call polled every 250 to 500 ms |

The earlier lead, that five-holder attempts fail after a restart, was wrong. They did not start, for lack of seeds. The failures were three-holder attempts whose two other signers lacked their setup.

## Changes

The runs below had 8 or 24 cores of a shared EPYC with IFMA, no LTO, and an outage of 3 to 4.5 s. Times count from the first signature. Each figure is one run, and the variants alternated only where two are given.

| Change | Setup | Backlog, s | Last late new request, s |
|---|---|---|---|
| 6f5ce54e | 12 nodes on 8 cores, 600/s | 3.0 | 1.1 |
| A queue and an adaptive window for late retries, alone | The same | 2.9 | 1.3 |
| With the seeds and setups of [zone-readiness.md](zone-readiness.md) | The same | 0.7 | None |
| The same code | 24 nodes on 24 cores, 1,200/s, 3 start late | 1.3 | 1.0 |
| Shorter seed batches in a new process | The same | 1.3, 1.0, 1.2 | 1.0, 0.4, 0.6 |
| With both changes below | The same | 1.1, 1.0 | 0.37, 0.38 |
| Neither of them | `large/cluster-power-loss.toml`: 48 nodes on 24 cores, 1,000/s | 1.6, 1.3 | 0.71, 0.83 |
| Handshakes at normal priority for 2 s | The same | 1.2, 1.1 | 0.68, 0.73 |
| And no three-holder ECDSA for 400 ms | The same | 1.0, 1.0 | 0.52, 0.46 |

- **The window** gains nothing alone, because cold nodes are the bottleneck. With fast nodes 40 ms away, 6,000 calls take 4.4 s without it and under 1.5 s with it, in virtual time.
  It grows by a quarter per round trip while attempts take under 100 ms, and each slower one removes a permit.
- **The failures** were calls older than half of their timeout, for which one `overloaded` was final. That wait now excludes the outage. Counting it from the first refusal instead made the excess items of a batch end with `unavailable`.
- **The seed batches** waited 200 ms each unless the whole cell had answered, so one late node delayed all keys. Beside a dead node, the seeds now take under 60 ms instead of 184 in the simulator. The gain in the runs above is within their noise.
- **The handshakes** halve the time until half of the nodes serve, from 0.39 and 0.46 s to 0.20 and 0.21 s.
- **The wait for seeds** cut the refusals for a missing setup from 456 and 857 to 9 and 73. These runs applied it whatever the other holders' state; the product applies it only if none has warmed up.

With the first three rows' code, the 48 machines had no failure, a backlog of 2.2 s, and late requests for 1.5 s, all from the processes' start.

The final code ran on 24 cores. In two runs of `large/cluster-power-loss.toml`, the backlog took 1.0 and 1.6 s, and **the last late request came at 0.53 and 0.85 s,** with a quarter of the target's cores.
One run each of `large/cluster-kill.toml`, `small/cluster-kill.toml` and `combined/site-power-loss.toml` passed. The first, at 2,000/s with creations and refreshes, had a backlog of 1.8 s, and late requests until 2.2 s, which the harness excuses until the nodes are ready.

## What failed

In the simulator, a request waited up to 700 ms for a setup whose background jobs the backlog starved. So a new process ran awaited setups at signing priority.
With 24 nodes, that ended the late requests after 0.16 and 0.06 s instead of 0.41 and 0.64 s. **With 48 nodes it was far worse,** even one job at a time: 2.0 and 1.8 s instead of 1.0 and 0.7 s.
The setups and the three-holder signatures that they enabled probably starved the handshakes and seeds. Starting it only after 400 ms gained nothing with 24 nodes, and left 48 late for 0.9 and 1.2 s, so it was dropped.

Waiting for seeds only once all five holders are linked, for 600 ms, left 159 refusals and late requests until 0.63 s.

## Costs

- After a restart of all nodes, a key with a dead holder signs its first ECDSA request up to 400 ms later.
- A new process sends up to about 15 rounds of seed updates in its first 800 ms, instead of 4.

## Open

In one of 3 runs with 48 nodes on 24 cores, 69 links closed 1.7 to 2.1 s after the start, and were back about 260 ms later. By the code, both ends had dialed, one saw the handshakes end over 1 s apart,
and each kept another link. That run was not traced. It did not recur in the runs with handshakes at normal priority, and the separate machines never showed it.

The simulator reproduces that cause in `both_ends_keep_the_same_link_after_a_slow_handshake`, an expected failure. If one end finishes its inbound handshake 1.1 s late,
4 of 8 seeds lose the link for 17 to 20 ms; with 0.9 s, none does. Each end compares its own `opened_at` times with `SIMULTANEOUS_WINDOW`, so one selects by the seeds and the other by age.
No fix was tried. Any rule on local times has such a boundary, so the ends would need a common order of their links.
