# Routine commands weakened a safeguard without being asked

**Found by** model testers, most first by reading. The tests are in `weakening`, unless they name another module.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A revocation and a new enrollment removed a client's expiry | A revocation has none (C2), and only the newest record was read | The newest record with grants supplies it | `enrollment_after_a_revocation_keeps_the_expiry` |
| `operator rotate` lowered a quorum of 3 to 2 | It shared the default of `cluster init` | The default is the present quorum, and the description says LOWERS | `rotation_keeps_the_threshold_by_default` |
| `layout add-nodes` with the whole cluster's list undid a drain | Every row outside the newest layout joined | A list with both new and drained nodes is refused | `list_with_a_new_node_undoes_no_drain` |
| `cosigner approve` signed an expiry 30 days ahead | Only nodes had the limit, at the time of use | It has the nodes' limit | `cosigner_refuses_an_expiry_beyond_the_limit_of_the_nodes` |
| A freeze by name from an old file hit a renamed client | Its early delivery used the file alone | It first merges the state of 3 nodes | `freeze_from_an_outdated_file_spares_a_renamed_client` |
| An old file's own disabling and enabling outranked a disabling that it lacked | `key enable` worked offline, or with one node | It needs a majority's answers, except as a cancellation | `undelivered::key_is_enabled_only_if_a_majority_of_the_nodes_answers` |
| One node that claimed an old release blocked a stricter policy | Only a first policy counted as urgent | Every policy with co-signers does | `old_node_holds_back_no_replacement_of_a_policy` |

**Cost.** `key enable` of a disabled key no longer works with `--offline` or without a majority of the nodes.
