# A change was reported as stored although it had no effect

**Found by** a model tester, in three forms. Each printed "Stored by all 5 nodes", and the key signed.

| Trigger | Cause |
|---|---|
| A rotation during the PIN prompt of a revocation | The client's merge refused the change, nobody read that result, and the upload lacked it |
| `proposal submit` of a disabling again, after `key enable` | A known digest skipped every check |
| A freeze while 3 drained holders were silent | Nodes outside the newest layout never counted for the exit code |

**Fix.** One step ends every submission (`approval/effects.rs`): it merges the states of the nodes that stored the change, and asks
`is_record_in_force` for each record, with and without the omitted changes that nodes enforce. An overridden adoption only warns, because
a later valid change rightly replaces it. The SDK's `send_submission` fails if its state no longer has the change. Drained nodes count
whenever they can still sign with a key that the change concerns.

**Cost.** One status request to each node that stored the change.

**Tests.** `prompts::revocation_fails_if_the_operators_rotate_during_its_prompt`,
`effects::repeated_submission_fails_once_a_later_change_has_ended_it` and `effects::freeze_is_incomplete_while_three_drained_holders_lack_it`.
