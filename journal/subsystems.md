# Subsystems with their own state

## Problem

At 04cd142, `Node` had 405 methods in 49 files, and each could change every field. All 13 subsystems called each other in one
cycle. Every timer, job and write continued in a closure, so nobody could print what a stuck node waited for, and the decisions
that erase shares could be tested only through a whole cluster. [architecture.md](../docs/internals/architecture.md) describes the result.

## Method

Calls between subsystems first became events, in small commits that change the order of work. The large commits that then moved
methods and replaced closures had to keep the simulator's trace hashes equal. They did for seeds 0..300, with the stand-in
arithmetic, in each of three steps: dealing, settlement, routing and listing; links, health and the sweep; the phase enums and the
pure decisions. Signing and recovery had been converted before.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Dealing and settlement | One type, `Lifecycle` | Two. They share a window, and between an event and its handling a session would count in neither |
| Links | Functions of the `Context` | A type beside it. `send` dials and reads the gossip tag, so every subsystem would need both |
| Messages that a merge releases | A queue of their own, read after all events. The sender is looked up at that time | An event per message. The second message would precede the events of the first, and a later change in the same frame can fence the sender |
| `ClusterChanged` | Goes to the front of the queue | In order. One frame can merge twice, and a tick from the first merge would see new cell peers with a recovery that is still complete |
| Moves | The sweep emits at most as many `MoveDue` as there are spare slots | Making the sweep part of `Lifecycle`. That would have kept one behaviour: a move that failed at once used no slot of its 5 ms slice |
| Waits in the status | Counts per reason, with a sample of the awaited nodes | One line per session. A status needs no permission, so it must name no key and stay cheap |

## Cost

Instructions by callgrind for whole simulator runs, checks included, on seeds whose traces are equal before and after. The
stand-in arithmetic leaves out the curves, so a real node's share is lower.

| Change | Seeds | `opt-level` of the protocol crate | Before, millions | After, millions | Difference |
|---|---|---|---|---|---|
| Conversion of dealing, settlement, routing and listing | 1..25 | 1 | 10,274 | 10,277 | +0.03% |
| Conversion of links, health and the sweep | 1..25 | 1 | 10,832 | 10,843 | +0.10% |
| Both, with the events of links and the sweep | 12 short ones | 1 | 1,601 | 1,610 | +0.59% |
| The same, looking for released messages only after frames and submissions | The same 12 | 1 | 1,601 | 1,608 | +0.47% |
| The same | The same 12 | 3 | 1,374 | 1,383 | +0.67% (0.5 to 1.0% per seed) |

I guessed that inlining at level 3 would remove the difference. It did not. A part is the message that `receive_frame` now returns
instead of passing it on; I did not find the cause of the rest.

With real curves at level 3, the four commits that convert links, health and the sweep (e913d7e to 5fbd3ab) take seed 3 from 1,097.9
to 1,099.6 million instructions, or +0.15%. The other seeds of 1..=8 have different traces, since events change the order of work.
Inlining the test for an empty event queue later saved 0.06% with the stand-in arithmetic: 5,016 to 5,013 million on seeds 1..=8, whose
traces stayed equal. I had expected that call to be most of the difference.

## Mutations

`mutations/run --quick` accepted four mutations that no longer compiled, three of them from before these steps. Applying all
non-overlapping mutations of the crate at once, and running one `cargo check`, found them in under a minute.
