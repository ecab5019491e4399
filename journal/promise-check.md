# The independent check of the promises

The simulator and the harness were written with the product, and share its types, its SDK and its assumptions. The SDK
retries and hedges, so it also hides a node's wrong refusals. A model that had not written the product therefore wrote
[`tests/promises`](../tests/promises/README.md) from the docs. It read the source only for the stored value's layout,
the status fields and the causes of violations, and wrote the two P4 fixes below. This is a model's check, not an audit.

Its clients use plain HTTP, enter through any node, faulty ones included, and never retry a signature. That choice found
all three product bugs: the SDK sends each request straight to a holder of the newest layout, and retries.

## The last runs

The checker's author started these runs. The product's author collected their results and wrote this section.

**Ten machines, at `83aa6bf`.** The faults were 5 power losses of the whole cluster and 8 of one machine, 7 of those with an erased
disk, as well as pauses and a one-way partition, during creation, refresh and recovery. The checker found no violation:

| Promise | Check | Observations |
|---|---|---|
| P1 | Signatures and their nonces; unchanged public keys | 21,351; 30,786 |
| P2 | Reported shares are on disk after a power loss | 340,245 |
| P3 | Secrecy | 256 |
| P4 | Requests with a quorum succeed | 18,113 |
| P5 | Salted hashes of shares are unchanged | 24,498 |
| P6 | Errors; key states | 36,905; 60,440 |
| P7 | Confirmed keys survive | 1,239 |
| P8 | Certificates of returned keys | 4,364 |

The harness ran beside it. It compared 12,358 recovered shares and signed with all 7,312 keys, but **18 of its 115,761 signatures
were late although they had a quorum**. The first three took 322 to 389 ms. The cause was not investigated.

**One machine, at `83aa6bf`.** Of the seeds 1000 to 1020, 16 passed. Five failed `check_errors`, with 18 connection errors at
healthy nodes in all. The 10 that we looked up occurred while a cluster of 1,000 nodes ran on the same machine at a higher priority.

**One machine, at `a056165`**, the last change of the product. Those five seeds and 2001 to 2003 ran without that cluster, and 7
passed. Seed 1001 failed `check_durability` for 2 of 900 keys: all 5 holders had the newest version, but 1 or 2 of them still had it
as committed, not settled, at the final inspection. No share was missing.

The checker was wrong. It inspected once no node had an open session or a pending key, but a holder resumes an interrupted
settlement only after the dealing timeout of 3 to 20 s (V3), and has no session meanwhile. To confirm this, we ran that seed's
12 nodes and its last fault 40 times on release 0.1.0, with more refreshes, and inspected every node repeatedly from the instant
at which the old condition held. In 5 runs some key was still committed then, including the pattern of seed 1001: committed on
2 holders and settled on 3. Every such key settled by itself, after 0.5 to 2.8 s. Inspecting the nodes in turn also shows that
pattern while a settlement is in progress. The original history was not kept, so this reproduces its symptom, not its schedule.
The recorder now waits up to 90 s for every key that is not lost to settle, and fails otherwise.

**The rolling upgrade** under load from `b613d24` passed once, on a commit shortly before `d264049`. The upgrade to `83aa6bf` was
seed 1000, which failed on 3 of the connection errors above. The later run of that seed included no upgrade.

## What the check found

| Finding | Frequency | Cause | Result |
|---|---|---|---|
| The retry of a confirmed creation got the final `creation_conflict`, after which an SDK creates a second key (L2) | 3 of 23 runs | A coordinator that held the seed only in the new layout treated an old holder's refusal as final. Two simulator tests expected this answer. | Fixed in `586eadc` |
| A batch item failed after 4 s with 3 healthy holders (P4) | 4 of 22 runs | A forwarding node never hedged batch items, and needed 2.5 s or more to give up on each paused holder. | Fixed in `2132440`: 3.97 s became under 300 ms in the simulator |
| A signature failed after 2 s with 3 or 4 healthy holders (P4) | 1 of 20 runs | A former holder with an obsolete share waited for paused holders, although others had refused its version. | Fixed in `aeae9ca` |
| A repeated refresh returned a later version, or dealt again | Every run with repeats | T4 and the API page promised more than the nodes do. No share is at risk. | The docs were corrected |
| 2 of 49,262 signatures with a quorum took 304 and 349 ms when a partition of 4 of 10 machines healed | First run on separate machines | Probably the retries for keys without a quorum, which arrived as one burst. A local run showed the same increase. | `92092be` addresses the burst; see the final run |

## Wrong guesses and corrections of the checker

- I attributed the first `unavailable` errors to a load average above 100. Recording each node's run-queue delay showed
  that the error after 4 s also occurred on nodes that had CPU time: it was the batch bug. A failure is now excused only if
  it lasted the coordinator's full 2 s, and too many nodes waited over 1 s for a CPU. Two early failures, both with
  "found no 3 holders" while every step was several times slower than usual, predate that record and remain unexplained.
- The Python clients' own latency had a p99 of 650 ms, with or without faults, because one interpreter also parses the
  inspections. Latency is therefore judged only by the harness.
- These expectations were stricter than the rules, and were replaced:

| First expectation | Why the product was right | Replacement |
|---|---|---|
| A lost key is `unrecoverable` at one instant | It is `blocked` again while any holder is silent (R6), which also makes the node unready | It must reach that state within 90 s |
| A former holder always erases its share | Not if the new holders lost 3 disks before confirming (V1) | Lost keys are exempt |
| A reported version stays until a higher one settles on that node | The key can move away and back (L4) | Exempt if a layout in between excludes the node |
| A recovery completes while one peer is down | An unsettled version with 2 reachable shares needs that peer's answer (R6) | At most 5 keys may be blocked, by that peer, and they must resume |
| `audit verify` passes on a running node | A log of a few seconds has no checkpoint | It runs after SIGTERM |

Runs during which the machine's disk was full, and one in which a paused node received a SIGHUP from outside the test, were
discarded.
