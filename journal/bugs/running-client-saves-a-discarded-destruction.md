# A running client saved a discarded destruction

**Found by** a model tester. An SDK client had loaded the cluster file before `cluster sync --discard-withheld --operator-key`. It then downloaded the new entry, and the file had the destruction again.

**Cause.** A client or a command merged its whole state into the file, also the changes that it had only from the earlier file. [The earlier fix](discarded-destruction-returned.md) covers only the command's own client.

**Fix.** Both remember the state that they last loaded or saved, and add only what they have gained since. That also covers a destruction that a gateway downloaded before the restore.
If the file refuses an addition, it lacks that change's history, as when an older copy has replaced it. It then gets the whole state, as before.

**Argument.** A discard keeps all that the nodes have, so each later entry of the nodes fits the file. A save with a deleted change in the program's state takes the slow path, which verifies the file; others cost what they did.

**Cost.** An older copy of the file that lacks only uncommitted changes regains them with their entry, or from the next program. Programs of 0.2.0-alpha.4 still write everything back.

**Tests.** `discarded_destruction_stays_out_of_the_file_of_a_running_client` was the expected failure, and now also covers a command's session. `running_client_completes_an_older_copy_of_its_file` guards the earlier behavior.
