# Five small faults in what clients report

A model tester left them as leads, four from reading. The two tests of `key list` were seen to fail without their fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Directly after `key destroy`, a read returned a key with the status `destroyed` instead of `key_disabled` | The client knew the destruction before the nodes that answered | The SDK turns that status into the nodes' error | `read_of_a_destroyed_key_fails_although_nodes_return_it` |
| One corrupt node could mark a new or refreshed key as `unrecoverable` | A dealing has one answer, whose flag the SDK kept | It ignores the flag, since the holders have just confirmed the key | `one_node_cannot_mark_a_new_key_as_unrecoverable` |
| `key list --limit` exited with 0 beside an unresolved key that it had passed | Only the end of a scan reported them | It reports those of the pages that it has read | `bulk_commands_finish_beside_a_key_that_only_the_catalog_knows` |
| `key list` named no undetermined key on standard error | It only counted them | It prints each | The test of `key list --status undetermined` in `cli/verdicts.rs` |
| `close` waited 10 s for a locked cluster file | The save had no timeout | It ends with the client's timeout, and logs a warning | `flush_of_a_locked_file_ends_within_the_timeout` |
