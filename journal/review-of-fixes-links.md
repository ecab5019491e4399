# Model review of startup, state pages, links and the simulator's checks

## What got through

Each has a test that failed before its fix.

| Attempt | Result | Fix |
|---|---|---|
| Leave an approved rotation in an unfinished upload, while a node starts and pulls pages | The node refused its peers' pages, counted the peers as merged, and served with a disabled key enabled. It also applied the rotation. | Each transfer has its own operator chain and its own changes. |
| Interleave two uploads | One upload's rotation made the other's pages fail. | The same. |
| Connect a copy under 64 boot IDs before the original dials again | No alarm: the peer had forgotten the original. | 64 processes within 2.5 s raise the alarm. |
| Send a frame of empty changes | 16 MiB allowed 8 million, 4 times as many as in 0.1.0. | Decoding stops at 4,096. |
| Omit the approvals of a retired layout's holders | They counted as removed, which permits `key_not_found`. | Only removal counts. |
| Run preflight where no peer address answers | `ok`. | A warning. |

## What held

- A copy that connects once causes the alarm within a second. A node that restarts 10 times a second causes none.
- With 2 of 5 nodes down, a restarted node and a blank replacement both serve.
- A confirmation does nothing for another process or a state that the node lacks. A late one starts the process that it names,
  which is then like a running node that is cut off.
- On real processes, an absent node merged 120,000 status records (18.4 MB) by itself.
- The tests of formats, slow lookups, large uploads, Python's pages, exposed keys and peer addresses each fail without their fix.

## What remains

- One stale and 2 corrupt nodes are a majority of 5. The threat model says so.
- With half of a cell down, in any active layout, a restarted node needs `node confirm`. One large zone can be that half.
- A copy states its own start time, so it can be the process that peers keep after the alarm.
- Listings do not search retired layouts. That would make each cell's listing depend on the cells that it was split from, for good.
- Invalid approvals still cost a verification each on the event loop, and need no credential.

## The simulator

- Seed 2378002 fails in 0.1.0, and passes there with only the timeout that starts after the last delayed frame.
- Planted leaks of a signing slot, a task count and a job count fail the invariants within 8 seeds. A leaked ECDSA session passes
  3,000 seeds with the stand-in arithmetic, which has no ECDSA, and fails within 70 on real curves.
- The restart with the production limit on versions occurred in 1 of 10,000 seeds, which also passes without it.
- The degraded phase excused every node in `merging`: a rule that needed all but one node of the cell passed 1,500 seeds.
