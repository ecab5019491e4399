# The promises that safety fixes had weakened

A model tester compared the documents of 35302c95 with those of the first release, and listed 17 groups of promises that had become weaker. This entry says for each whether it holds again.
The evidence is the code and the named test; only the first row was also reproduced on real processes. The cost of CPU and the late requests in a burst have [their own](signing-cpu.md) [entries](zone-faults.md).

## Restored

| Promise | It had become | Now | Test |
|---|---|---|---|
| A recovery changes no other node's share (P5, T4) | One restored node caused a new dealing of every key, if one clock had been wrong during a refresh | [Version numbers are times](ordered-versions.md), so the restored node compares no clocks. The tester's script, which changed 20 of 20 keys, now changes none (1 run) | `restore_after_a_refresh_with_a_wrong_clock_causes_no_dealing` |
| The README's figures are current | They preceded the audit sync | They are from runs with it | None |
| A listing succeeds beside a key of a lifted layout | It failed | It names the key as unresolved, for a client that accepts that | `listing_succeeds_beside_a_key_of_a_lifted_layout` |
| A recovery overlooks no lost key (R8) | It could complete beside one | The [catalog](key-catalog.md) shows the key, unless a majority of the cell lacks its row | `key_is_reported_as_lost_after_a_restore_of_all_holders` |
| `audit query` finds every signature | It missed the events that a restore had removed | It exits with 4, given the log of one peer that was not restored | `query_reports_three_logs_restored_within_their_open_files` |

A restore of 3 or more holders of a key still causes a dealing (V7, K6). That exceeds the 2 lost disks of P7, and without the dealing the shares from before a refresh would stay valid.

## Needed for safety

| Restriction | What happens without it | Test |
|---|---|---|
| V7 excepts 3 holders that are restored or salvaged from older backups | Any 3 holders of one version must sign (P4), and they cannot tell this run from one without the refresh. [No design avoids it](limits-of-any-design.md). V7 no longer cites an open bug | `restored_version_signs_until_its_replacement` |
| An unreachable former holder blocks a creation with its seed (V4) | It can be the only honest node that knows an earlier key of that seed, so one request or name would yield 2 keys. Refreshes and moves need no such vote | `withheld_certificate_yields_no_second_key_in_a_newer_layout` |
| An audit quota refuses a client before the volume is full | [One client fills the volumes](bugs/client-filled-audit-volumes.md), and all signing stops. It does not apply while an archive command or a retention keeps up | `one_client_cannot_use_the_audit_space_of_another` |
| A recovery can be complete with `uncompared` keys | The rule is unchanged; [the state has only a new name](bugs/complete-with-pending-keys.md). Calling such a key `recovered` would be unproven, and waiting would block every recovery while 2 nodes are down | `stored_key_is_pending_until_three_other_holders_are_heard` |
| A refresh with the request ID of the key's creation is refused | [A move counts as that refresh](bugs/move-counted-as-a-refresh.md), and the old shares stay valid | `refresh_with_the_request_id_of_the_creation_is_refused` |
| A read needs 3 holders | [One outdated or corrupt node](bugs/status-from-one-node.md) reports a lost or disabled key as `enabled`, and a wallet issues addresses of it | `two_nodes_cannot_decide_the_status_of_a_read` |
| A listing fails beside restored holders and a silent one | It omits the keys that only the silent holder knows | `restored_holder_without_a_missing_share_completes_no_listing` |
| The gateway's `Sign` needs `read` | [It signs with a key of another namespace or scheme](bugs/gateway-signed-in-another-namespace.md) before it refuses the request | `test_cluster_signs_nothing_with_a_refused_key` |
| A resubmission exits with 1 once a later change has ended the change | [It reports a disabling as stored](bugs/stored-change-without-effect.md) while the key signs | `repeated_submission_fails_once_a_later_change_has_ended_it` |
| A dead holder delays an erasure until it is replaced | [A cancellation that only that holder has](bugs/erasure-despite-cancellation.md) loses the key | `erasure_waits_for_a_dead_holder_until_it_is_replaced` |
| A drain needs a quorum; a forced one, a majority | [An outdated node returns removed nodes to the layout](bugs/minority-drain-added-removed-nodes.md) | `forced_drain_needs_a_majority_of_all_nodes_or_of_the_remaining_ones` |
| A dead node's retirement can need `--accept-key-loss` | [Restored holders remove the only node with a key](bugs/restored-holders-permitted-a-retirement.md) | `four_restored_holders_permit_no_retirement_of_the_silent_fifth` |
| A co-signed, disabled or frozen key signs no challenge after its import | The importing client could sign with a key that a policy or the operators restrict (T9). `import run` counts those keys in its report | `two_corrupt_holders_and_a_stolen_credential_cannot_sign_without_the_cosigners` |
| A restart of most nodes loses the waiting time since the last export | Only a wall clock spans a restart, and [a wrong one ends the wait at once](bugs/clocks-shortened-the-backup-wait.md) | `wrong_clocks_do_not_shorten_the_wait` |
| `audit query` needs `--since` after a retention | It exits with 0 for a period whose files are deleted | `query_reports_the_files_that_no_directory_has` |

## Neither restored nor needed for safety

| Restriction | State |
|---|---|
| Above 4 KiB, a hedge can wait three quarters of the timeout | Restored for a client within 100 ms of the nodes (`large_message_is_hedged_if_its_holder_falls_silent_on_an_idle_link`). For a distant, new client it is a [known issue](../docs/known-issues.md) |
| A listing fails beside 3 replaced holders | It lasts until their catalogs are compared. See the [known issues](../docs/known-issues.md) |
| A creation avoids a wrong clock only above 30 s | A choice for availability. Such a node deals correctly, and [avoiding it stopped all creations](bugs/clock-offset-stopped-creation.md) in a small cluster |
| `key create` starts over at most 3 times, whatever `--timeout` is | A trade-off. Each new request ID can leave a surplus key, so each is [retried for 20 s](bugs/one-fault-report-abandoned-creations.md), also beyond the timeout. The command can thus take 104 s |
