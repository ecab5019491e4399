# A node signed ahead of its audit log after 100 ms

**Found by** a model review and a CI failure.

**Symptom.** Without CPU, nodes signed ahead of their logs in 18 of 18 runs, and `audit_power_loss` failed with the default policy. A stall of 3 audit volumes and a power loss lost a delivered signature's event, although 2 holders' logs worked.

**Cause.** An output waited 100 ms for its event, whatever the reason, and no other holder stored it instead.

**Fix.** After 100 ms a signer sends the request to the key's other holders, which verify it, log it and answer once it is durable (`audit_copies.rs`). `audit_power_loss` tests the default again.

**Argument.** A signature needs the parts of 3 signers that log the request. Each honest one releases its part only in one of these cases:

1. Its own event is durable. If that holds for all 3, there are 3 logs.
2. 3 other holders have answered. That is 3 logs, and one is honest among at most 2 corrupt ones.
3. Its log has the fault `audit_stalled`, and each other holder has answered, has announced an audit fault, has no link, or has let a copy time out. So each working log that it can reach has the request, with three exceptions:
   the holder has let a copy time out within 30 s on its current link and answered none since; it would itself refuse the request; or it runs a release before peer format 8.

The wait follows the signer's authorization, so the node repeats that before the output leaves (`queued-outputs-ignored-a-freeze.md`).

A corrupt peer cannot cause case 3, which needs the signer's own fault. It can log only requests that a client has signed, once each, within that client's quota, as it already could with a proposal. It cannot stop
a key: after one timeout of 3 s, no event waits for it until it answers again. An answer names the item's hash, so one for an earlier process covers no other request. A process that did not run for 1.5 s waits 3 s more before case 3.

| Option | Verdict |
|---|---|
| Wait 3 s for the own log, and let hedges avoid it | A stalled coordinator makes every request late, and 3 stalled volumes still lose events |
| Let the coordinator choose signers with working logs | It is not trusted, and 3 must sign although only 1 log works |
| Always log on all 5 holders | Two more verifications and syncs for each signature |
| Subtract the wait for a core from the 100 ms | It misses a paused virtual machine and a starved I/O thread |
| **Copies after 100 ms** | Chosen. Without a late log, it costs one map entry per part |

**Cost.** A late signer sends up to 4 messages per request, and up to 2 more holders verify and log it. With fewer than 3 working logs, signatures pause for 3 s when volumes hang, formerly for 100 ms.
If all volumes are slow, signatures wait for them. A stop waits up to 1 s for its last outputs.

**Wrong guess.** The first version failed `nodes_stay_ready_while_all_disks_are_stalled`: the coordinator gave up after 2 s, before the fault. It now allows 3 s more while a log is late.

**Tests.** `signature_does_not_precede_late_logs`, `paused_signer_does_not_sign_ahead_of_its_log`, `two_stalled_volumes_make_no_signature_late`, `paused_holders_do_not_stop_a_key_whose_other_logs_are_stalled`,
`every_working_log_stores_the_event_while_the_others_are_stalled` and `audit_power_loss`. The simulator's check now excuses a signer only after 3 s, or with 3 other durable logs.
