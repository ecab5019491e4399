# Checks that had been weakened

A model review of 0.2.0-alpha.4 listed tests that had lost a case, got more time, or could pass without checking. Each is restored here, or has the reason why it was not.
The checks of the audit log, of `io_uring`, of the reseal and of single seeds have their own files in [bugs](bugs).

| Check | Outcome |
|---|---|
| Long runs had no ECDSA, and no seed used the SDK | Two [new ranges of seeds](#ecdsa-and-the-sdk-in-random-seeds) |
| `member_of_the_group_keeps_the_group_of_a_cluster_file` passed without root | It is ignored, and fails without root. `.ci/namespaces` runs it or prints `SKIPPED`. A search of all Rust tests for early returns, and of the others for skips, found no further one |
| `runs_background_jobs_on_at_most_eight_threads` passed with one thread | It requires exactly 8 |
| `progress_of_a_tcp_reader_shows_within_half_a_mebibyte` allowed 10 ms | It polls, and still reads nothing meanwhile |
| `cancelled_destruction_from_an_outdated_file_erases_nothing` slept for exactly the waiting period | It polls the command |
| `query_reports_three_logs_restored_within_their_open_files` counted any checkpoints of peers | If the start took over 5 s, those preceded the backups and showed no restore. It now waits for each signer's checkpoint after its backup. The race was found by reading |
| No upper bound on the move throttle's raised rate | `lasting_wait_never_admits_more_than_three_eighths_of_the_moves`, after 10, 16 and 60 s. With 3/4 in the product, 70 of 100 keys move and it fails. The former bound after 10 s contradicts the deliberate rise, without which a drain beside other programs takes up to 32 times as long |
| Two catalog tests waited 3 s more for rows | Both waits are gone, since [the answer waits for the row](bugs/row-spread-after-the-answer.md): `replacement_beside_three_restored_holders_omits_no_key` and `four_restored_holders_deny_no_key_that_was_just_confirmed` |
| `recovery_is_incomplete_while_a_key_could_be_undiscovered` runs for 5 s, and tests drop the catalog's messages | Not weaker. The recovery must stay incomplete, so more time is stricter. Without the catalog, the rule under test is the only one that can make it pass |
| The omission test lost its case without a log | **It fails,** so the change had hidden a wrong answer. See below |
| The omission tests lost a corrupt zone and one cell | `revocation_of_retired_operators_spreads_from_no_zone_or_cell`, on running nodes |
| No test failed without `erase_voles` after a suspension | The next tick erases them too, which hid it. `erases_the_pools_at_a_suspension_and_not_only_at_the_next_tick` jumps the clock twice within one instant |
| No test failed without the state check of `is_key_destroyed` | `holder_that_awaits_the_voters_erases_no_damage_of_a_destroyed_key`. The holder needs a stored receipt of the destruction, and serving peers |
| No test failed without the last condition of `scan_keys` | One does: the mutation `list-without-omitted-layout` removes only that condition, and is killed |
| A silent peer on an idle link is noticed after 5.5 s | That is the price of [fewer heartbeats](growth.md#heartbeats), and stays. New tests require the former 2.5 s with 13 nodes, and signatures within 300 ms on 48 nodes before 2 silent holders are noticed |
| No kill of the finalization test left two formats | `previous_release_finalizes_after_a_kill_that_leaves_both_formats` builds those disks, with 1 and with 6 of 8 nodes raised. `.ci/upgrade` runs it |
| `pools_grow_during_an_outage` went from 500 to 200 signatures/s | The product is weaker [on purpose](three-holder-cost.md): at 500/s the pools reach 262 signatures, not 800. The former load is back in `pools_of_a_hot_key_grow_during_an_outage_and_delay_no_request`, which also allows no wait for a refill |
| `paces_the_setups_that_no_request_needs` reports busy cores first | Its bound is unchanged. The former test required pauses on idle cores, where they protect no signature and [delay readiness](zone-readiness.md), so it was wrong about R9 |
| `announced_move_needs_no_attestation_of_other_witnesses` got a second more | That relaxed only its lower bound, by the tick that sends attestations. Both versions counted before other witnesses would be asked for the last keys, so it now counts again 10 s later |
| `round_is_fast_if_every_catalog_lacks_many_scattered_rows` used first starts | `round_is_fast_after_a_restart_if_every_catalog_lacks_many_scattered_rows` allows real restarts 3.5 s: their wait, and the former 1 s |
| The simulator accepted `started_without_voters` in any cluster with several cells | Once every node returns and the last delayed frame has arrived, a start may raise it only if no majority of the voters was running and approved. Earlier starts still may. With nodes that neither dial nor await the voters, 1 of 600 seeds failed. Seed 204040046 then failed with a true alarm: its pages had one change each, so two states that differed by a rotation needed over 2.5 s of round trips. Runs with such pages, 12% of all, accept the alarm again. A model review judged that wider than its cause |
| The full run of the mutations needed another script | `mutations/run` works: at a load of 200 on 32 cores, 5 minutes for the first build, and 13 to 37 s for each of 8 mutations. That extrapolates to 3 hours or more for all 741 in one job. No full run was made |

## An omitted layout before entry 0

A rotation omits a layout in a cluster without a log, and 4 of a cell's 6 nodes are restored to before both. They answer `key_not_found` for a key of that layout.
Without a log an omitted change does not spread, so they are a [restored majority](key-catalog.md#the-limit) that no peer can inform: a peer's word has the bytes of a forgery by the retired keys.
Any committed change starts the log and ends this. `key_of_an_omitted_layout_is_not_denied_by_restored_holders_without_a_log` expects the failure.

Two prototypes withheld the denial without a new message, and were undone:

| A read is denied only if | Result |
|---|---|
| every responsive cell peer reports a checked catalog | The test still fails, because the informed peers report that too |
| every responsive holder has denied the key | The test passes, since the fifth holder is informed. But `abandoned_creation_frees_its_name` fails: a holder with an abandoned creation never denies, so its name gives `unavailable` |

By reading, the second also lets one corrupt holder block every denial of its seeds, and the same denial returns if the fifth holder is down or restored too.

## ECDSA and the SDK in random seeds

The documents said that ECDSA does not run on the stand-in arithmetic. That was outdated: all its points go through the back end. It is only expensive, because the VOLEs are real.
The SDK does need real curves, because TLS proves a real Ed25519 key. Its Tokio runtime follows the simulator's clock, and exchanges data with the nodes every 2 ms while a call is open.
New ranges keep the histories of the lower seeds; 5 of those had equal trace hashes before and after.

| Seeds | Build | Count | With an ECDSA signature | Failed | CPU time per seed |
|---|---|---|---|---|---|
| From 500,000, and the same offset by 1,000,000,000,000 | Stand-in | 2,500 | 0 | 0 | About 0.1 s |
| From 2,000,000,000,000 | Stand-in | 960 | 672 | 0 | 0.44 s in the last 300 |
| From 3,000,000,001,100 | Real curves, test profile | 1,400 | 1,023 | 0 | About 2 s |

They found no bug. With an SDK that verifies no signature, the second seed of its range fails P1. The scan of the frames for secrets took most of the time at first, because the VOLEs filled its filter of 65,536 entries.

## Tests on a loaded machine

The demo, the layout change under load and `one_client_cannot_use_the_audit_space_of_another` passed 3 of 3 runs on 4 busy cores, and 2 of 2 with 6 clusters on one core.
With 15 clusters on one core, the audit test passed 5 of 5. The other two failed 10 of 10, always while they created their keys: the batch gave up with a timeout.
Dealings run at a low priority (R9), and a batch ends after 4 timeouts without a key. No timeout was raised, so such a machine still fails them.
Of 10 release builds of the demo on one core, 2 of 5 failed there, and 0 of 5 of 0.2.0-alpha.4, which lacks that bound. One of the latter failed later, with `overloaded`. The cause was [the size of the first batch](bugs/first-batch-overloaded-slow-nodes.md).
The restore of 1,000 keys, the node's audit test and the availability check were not examined.
