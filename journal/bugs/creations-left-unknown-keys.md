# Creations failed or ran late, and left keys that no caller knew

Model testers found four cases without a failed node. [A burst](bursts-starved-listings-and-creations.md) was a fifth.

## A layout change during a creation

**Symptom.** With 3 drains beside 48 threads, 16 calls timed out with "the key has not moved", and left 16 keys.

**Cause.** The SDK required the holders of the newest layout, which it had learned after the key had settled. Each retry got the same certificate until the key's move.

**Fix.** It accepts the holders of any *active* layout that is no older than the newest one that it knew when the call began. A bulk batch keeps that layout across its retries.

**Argument.** The check keeps the disks of a drained or retired holder set from certifying a key of their own (V2). The layout that was the newest at the start was accepted until the client learned of another,
and a forger with all 5 of its signing keys could always answer before that. Later layouts were accepted in their turn. So no set of 5 keys gains a power that it lacked in that call.
A retired layout and a fenced incarnation are refused as soon as the client knows of them, as before. A token that is repeated in a later call still waits for its move.

**Test.** `accepts_a_key_whose_layout_was_the_newest_when_the_call_began`.

## A rising round trip

**Cause.** Until 2 probes had been slow, every holder looked dead, and the SDK drew new request IDs.

**Fix.** A silent node has failed only if connecting to it has, or if another node has answered a request that was sent 200 ms after the open probe. While no node answers, another request ID could not succeed either.

**Test.** `creations_leave_no_surplus_key_when_the_round_trip_rises`.

## `key create --count-existing` directly after an interruption

**Symptom.** 3,024 keys instead of 2,000. **Cause.** The listing lacked the keys that the nodes were still creating for the interrupted process.

**Fix.** Nodes drop the queued creations of a caller that has disconnected. The command waits until two rounds of statuses show no dealing, and at most for its timeout, because other clients' dealings look the same.

**Cost.** 0.4 s on an idle cluster, and the timeout beside other creations, refreshes or moves.
**Limit.** A creation that a silent holder has stalled can settle after that wait.

**Tests.** `resumed_creation_counts_the_keys_that_the_killed_run_had_in_flight`, `queued_creations_of_a_disconnected_caller_create_no_key`.

## `key create --timeout 3s` took 104 s

**Cause.** Each of 4 request IDs was retried for 20 s, whatever the timeout, and each could leave a key.

**Fix.** A batch starts no further call after 3 timeouts without a new key, so it ends within 4. Shortening the 20 s instead was rejected: a stall of a few seconds would then leave surplus keys with exit code 0.

**Cost.** With a timeout below 7 s, the command fails if a holder dies during a batch, where it used to continue after 20 s. `--count-existing` resumes it.

**Test.** `bulk_creation_fails_after_four_timeouts_without_a_key`.

## Still open

A holder that pauses for over 400 ms while others answer looks dead, and `create_key` promises to start over within a second. The first creation then finishes when the holder resumes.
Waiting longer only moves that bound, and withdrawing a dealt creation would need a new protocol step, because any holder may finish it (V3). That step was not built.
The script of the layout change left 1 such key in 1 of 7 runs, beside three other clusters on its 4 cores; that cause is inferred. `creations_leave_no_surplus_key_when_a_holder_pauses` expects the failure.

Two prototypes on af951790 made that test's assertion hold. In the simulator, 8 calls of `create_key` ran on 9 nodes, of which one paused; seed 0:

| Prototype | Surplus keys after a pause of 1.2 s that starts before the calls; 1, 2 and 4 ms into them | The same for 8 s: before; 2 ms into them | Slowest call in a pause of 8 s |
|---|---|---|---|
| None | 5; 5, 6, 6 | 0; 1 | 1.7 s |
| Probe the holders before each creation, however recent their answers are | 0; 0, 3, 3 | 0; 0 | 1.6 s |
| Wait up to half the timeout for a silent holder, unless connecting to it has failed and no connection is open | 0; 0, 0, 0 | 0; 1 | 3.0 s |

Neither was kept. The first costs each creation a round trip, and passes the test only because its pause starts before the calls. The second delays the documented start with a new ID, and a longer pause still left a key.

`key create --count` did not show the bug, since it retries a request ID for 20 s. On 6 real nodes at 8b8c370a, one was stopped for 1.2, 8 and 30 s after the first of 10,000 keys was printed.
Each time the command exited with 0, and a listing 10 s after the pause and the command had ended had exactly 10,000 new keys. That is one run each, and a pause over 20 s can still leave keys by the code.

**No SDK can keep both promises.** Let a holder stop after the other 4 have prepared. Within the second in which `create_key` must start over, the SDK sees the same whether that holder is dead or paused, so it creates a second key in both cases.
The paused holder then reads its sub-shares and prepares, and the holders finish the version without the client (V3). They must, because a coordinator that has failed may already have confirmed it.
Only a withdrawal that the holders store could prevent that, and it needs a new peer message and a new stored field. A name or a token avoids the surplus, by failing while the holder is silent.
