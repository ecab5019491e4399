# A running client saved a discarded destruction (partly open)

**Found by** a model tester. An SDK client had loaded the cluster file before `cluster sync --discard-withheld --operator-key`. It then downloaded the new entry, and the file had the destruction again.

**Cause.** A client or a command merged its whole state into the file, also the changes that it had only from the earlier file. [The earlier fix](discarded-destruction-returned.md) covers only the command's own client.

**Fix.** Both remember the state that they last loaded or saved, and add only what they have gained since. That also covers a destruction that a gateway downloaded before the restore.
If the file refuses an addition, it lacks that change's history, as when an older copy has replaced it. It then gets the whole state, as before.

**Argument.** A discard keeps all that the nodes have, so each later entry of the nodes fits the file, unless they regain a discarded entry. A save with a deleted change in the program's state takes the slow path, which verifies the file; others cost what they did.

**Regression.** A second model tester restored the nodes and a client's file to the same state. The next entry fitted that file, which no longer regained a revocation that the client knew.
Now a file that lacks a restriction or a rotation, and no destruction, also gets the whole state. `running_client_returns_a_lost_revocation_to_its_restored_file` failed without that.

**Open.** Two destructions are discarded, and the first is then completed with another file. The client's file refuses the next entry, and gets the whole state with the second destruction, which `cluster sync` withholds again.
Adding only that entry's ancestors could close it; that was not tried. `discarded_destruction_stays_out_of_the_file_beside_a_repeated_one` expects the failure.

**Cost.** Any other older copy that fits the nodes' next entry cannot be told from a discard. It regains a change only with its entry, or from another program. A discarded restriction can return, unless a destruction was discarded too. Programs of 0.2.0-alpha.4 still write everything back.

**Tests.** `discarded_destruction_stays_out_of_the_file_of_a_running_client` was the expected failure, and now also covers a command's session. `running_client_completes_an_older_copy_of_its_file` guards the earlier behavior.
