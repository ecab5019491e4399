# The wait for the audit log runs in `Node`

**Problem.** The driver held each signature and part until its audit event was durable (T4). The simulator has its own driver, so it released
everything at once: no seed ran the rule, its 100 ms bypass, or `audit.on_stall`. One directed test imitated the wait with delayed frames.

**Design.** `Node::poll_action` counts the release events that it emits, and keeps later releases in `protocol/releases.rs`. The driver reports two
counts, written and durable, with `handle_audit_durable`. The deadlines are part of `get_next_timeout`.

| Option | Verdict |
|---|---|
| A `WriteId` and a completion per event, as for the store | One map entry and one event per signature, instead of two counters per turn |
| A timer per output | A `BTreeMap` insertion and removal per signature; only the first output's deadline matters |
| Copy stalled events on the driver's own timer, as before | That timer starts later than the node's, so an output could precede the copy |
| **Counters, and the action `BypassAuditLog` before an output that goes ahead** | Chosen. The simulator checks the copy too |

The work per signature is the same queue push and pop, by inspection; it was not timed. One queue of batches replaces two, and an output with no pending event skips the queue.
The node's count must equal the log's, so the backlog no longer drops a release event at 65,536 lines. It stops signing at half of that.

**Check.** For each signature that a client receives, each signer of one of its attempts has a durable event. With the default policy, an event that
survives a kill suffices if its process had an unsynced event that was 100 ms old. The check reads the simulated volumes, and has its own constant.
`release-before-the-audit-sync` and `bypass-the-audit-log-without-a-copy` are the mutations of the rule. With the first, this check fails 97 of 200 seeds.

## What the simulated volume showed

ECDSA at 500 requests/s on 5 nodes, 1 ms round trips. These figures are virtual time.

| Sync | Highest latency | Hedges in the first 600 requests, from a cold start |
|---|---|---|
| 15 ms | 60 ms | 2 to 4 |
| 30 ms | 119 ms | 49 to 51; none after a warm-up |
| 50 ms | 202 ms | 109 to 131 |
| 80 ms, 2 holders paused | 43 ms | 96 |

- **A request takes up to 4 syncs.** An event waits for the running sync and then for its own. The coordinator logs only after it has the others' parts, so it waits again.
  The imitation had one fixed delay, and so a bound of 50 ms at 30 ms; `slow_audit_volumes_cause_no_hedges` keeps those cases, and has the same with the volumes. Logging the coordinator's part earlier would halve this. It is not built.
- **Syncs of 80 ms count as a stall under load**, because two of them exceed 100 ms. Nodes then sign ahead of their logs. `node preflight` accepts 50 ms.

**Wrong guess.** A volume whose operations take zero time, but pass through the event queue, seemed equal to none. It only reorders outputs within one instant, yet
`many_creations_and_refreshes_succeed_at_the_speed_of_the_link` and `second_client_gets_its_signatures_beside_batches_with_far_too_little_cpu` each lost a request: they have no
margin. The default volume therefore finishes before the next action, and the random seeds use syncs of 0.05 to 50 ms.
