# Four commands named a wrong cause or outcome

**Found by** model testers.

| Command | Fault and cause | Fix | Test |
|---|---|---|---|
| `restore run` with 2 files | "A share is wrong or missing", since it combined the dealings without counting them | It says that 3 custodians are needed | `new_cluster_gets_no_destroyed_key_and_keeps_a_disabled_one_disabled` |
| `backup enable`, repeated | It called the current keys invalid or earlier, since one message covered every used key | The same set succeeds, after a delivery. Each other cause has its message | `backup_needs_five_new_recovery_keys_and_their_waiting_period` |
| A change, with a full disk | Exit code 2 although the nodes had it, since the write error was unclassified | Exit code 4, and the next step | `delivers_a_change_although_the_outdated_cluster_file_cannot_be_saved`, which had expected 2 |
| `import run` after `import cancel` | Exit code 4, and that the nodes may keep their import keys, since they refuse every step of a cancelled import | It skips the erasure, which the cancellation has done | `completed_import_succeeds_again_after_its_cancellation` |
