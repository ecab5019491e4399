# Review of the tests that changed between 42ad64d7 and 00e46ed1

A model tester who wrote none of them read every removed line of a Rust test or simulator check in that range, and asked whether the test is as strict as before.
The Python tests, the transcripts and the alert tests were not read.

## Weaker, and restored

| Test | What was lost | Now |
|---|---|---|
| The simulator, and 4 tests of the stored cluster state | They loaded the state with its signatures. Real nodes skip those, and only an ignored measurement did | The simulator skips them. The 4 tests load both ways and compare |
| The mutation `refuse-after-short-stall` | It was deleted. Restored, it survived its old test: a pause no longer makes a signer report a waiting job | `refuses_nothing_after_one_slow_job_of_a_needed_signer` fails with it |
| The power-loss test of the audit log | It signed only Ed25519, so it never saw the exempt holders of ECDSA. It used one writer, and ignored later requests | `audit_power_loss.rs`: 3 schemes, both writers, rotations, a second loss during the replay, and a row for every signature |
| `signature_takes_at_most_125_kilobytes_with_its_refills` | It turned the surplus off. With the default limits a signature takes 174 KB while that grows | A second test bounds that at 180 KB |
| `damaged_file_loses_only_its_own_rows_and_is_usable_again` | Any 401 of 900 rows passed, so a damaged log could have emptied a shard | Every row of another file must stay |
| `damaged_or_newer_identity_is_refused` | It used format 200 instead of the next one | The next one |
| `only_authenticated_changes_are_loaded_without_their_signatures` | Any error passed | It names the outcome for each part. A new test covers the MAC of another node, cluster or sealing key |

## Weaker, because the product changed

| Test | Change |
|---|---|
| `stalled_sessions_and_the_requests_behind_them_end` | It undoes [an earlier fix](bugs/stalled-sessions-kept-slots.md): 39 of 48 requests get `overloaded` from idle nodes, where all got `unavailable`. Both are retryable, and the key cannot sign either way |
| The simulator's check of T4 | 3 signers need a durable event, instead of all. It now requires that event to have the request |
| `conditions.rs` | A node with a faulty disk stays ready. The tests require its fault to be the cluster's only problem |
| `runs_background_jobs_on_at_most_eight_threads`; the pacing levels | They follow new constants. No test bounds the background threads of a small machine any more |
| `audit_faults.rs` | It needs the thread writer, because its library cannot see `io_uring`. No test fails or stalls a write of `io_uring` |
| The mutations `shrink-window-for-a-cut-pair` and `mark-paused-signers-as-slow` | Their code is gone. Their tests are unchanged |

## As strict

| Test | Reason |
|---|---|
| `resumes_waiting_requests_within_window` | `saturating_sub` hides only a dip within one instant. Counted from the audit events instead, the peak is 197 sessions, under the unchanged limit of 224 |
| `slow_audit_volumes_cause_no_hedges` | Every node now learns the delay that the frame hook gives every node. With the old fixture one case fails with 914 attempts, but a real signer does measure its own volume |
| `bounds_the_payload_bytes_that_wait_for_silent_holders` | The limit has another name |
| `single_late_point_moves_only_a_few_requests_to_the_fallback`, `count_accepting_holders`, the check of S8 | A point can travel with its fragment. A second use of a context still shows at the other 3 holders |
| `replays_do_not_keep_the_request_out_of_the_log_of_a_fallback` | A slow volume now selects the exempt holder |
| `bounds_the_halves_that_a_peer_can_request` | It needs 8 rounds instead of 2, because the pools are larger, and covers both kinds of halves |
| `cheating.rs`, the kernel tests | The base-16 VOLE has one combined check and one output point. Each cheat still destroys the setup |
| `replacement_is_awaited_after_it_gets_its_approval` | The node reports the time, and a simulator test covers that report |
| `converges_for_queueing_and_for_a_constant_delay`; the tests of the hedge margins | The controller is new, and the margins are gone |
| `new_cell_takes_the_nodes_that_it_lacks_and_keeps_cell_ids` | It follows the weights, and further tests bound the moved shares and the load |
| The expected failures that became tests | Each asserts at least the condition that used to fail |
