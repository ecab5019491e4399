# A truncated share file counted as whole

**Found by** two model testers. Four nodes started with `shares` cut to 7, 100, 512 or 4,096 bytes while the fifth was down. Reads got
`key_not_found`, listings were empty, and `layout retire` removed the last holder with exit code 0.

**Cause.** [The earlier fix](lost-share-file-vouched-for-absence.md) listed signs of a loss: no file, an empty file, damage and zeros. A cut between
two records leaves none of them, because nothing recorded how long the file should be.

**Fix.** A store must show that it is whole. Block 0 records the file's length, after the growth is durable and with the sync of the first records in it.
`node init` creates the file, so a missing one is always a loss. Its replacement records an impossible length, which survives a crash before
`store-lost` is written. That removed the guess, from other files in the directory, of whether a node had run. A salvage from a truncated source exits with 4.

| Rejected option | Reason |
|---|---|
| An end marker | Each growth would have to erase the previous one, or a cut behind it would pass |
| The length in a second file | A copy of a running node's directory can hold the two at different ages |
| Count every file of 0.2.0-alpha.2 as lost | A cluster that is upgraded with one node down could then neither list keys nor replace that node |

**Cost.** One write of 24 bytes per growth, and one sync per start. Not measured.

**Limit.** A file of 0.2.0-alpha.2 gets its length at its first start. Before that, a cut at a multiple of 4 KiB above 4 KiB passes. Files of earlier releases have zeros,
so they count as lost in any case.

**Tests.** `nodes_with_truncated_share_files_omit_no_key_of_a_silent_node`, `nodes_whose_share_files_end_between_records_deny_no_key_of_a_silent_node`,
`nodes_with_only_their_identity_deny_no_key_of_a_silent_node`, `missing_or_truncated_share_file_is_not_whole_until_the_next_batch` and
`truncation_is_detected_after_any_failed_operation_and_a_power_loss_is_none`.
