# The leak scan failed on an alarm that a restart repeats

**Found by** the final check's run of `scenarios/leak-scan.toml`, which CI does not run. It found no leak, but failed with `unexpected_alarm`.

**Cause.** The harness allowed one `recovery_set_approved` per node. A node now repeats it if it restarts within 10 minutes of the approval, as docs/reference/backup.md says, and the scenario restarts a node.

**Fix.** The check allows one more for each `restart` of that node. A replacement, another node's restart and every other alarm still fail a run.

**Test.** `accepts_the_alarm_of_a_recovery_set_once_and_again_after_each_restart_of_its_node`.
