# A running client saved a discarded destruction

**Found by** a model tester. An SDK client had loaded the cluster file before `cluster sync --discard-withheld --operator-key`. It then downloaded the new entry, and the file had the destruction again.

**Cause.** A client or a command merged its whole state into the file, also the changes that it had only from the earlier file. [The earlier fix](discarded-destruction-returned.md) covers only the command's own client.

**Fix.** Both remember the state that they last loaded or saved, and add only what they have gained since. That also covers a destruction that a gateway downloaded before the restore.
If the file refuses an addition, it lacks that change's history, as when an older copy has replaced it. It then gets the whole state, as before.

**Argument.** A discard keeps all that the nodes have, so each later entry of the nodes fits the file, unless they regain a discarded entry. A save with a deleted change in the program's state takes the slow path, which verifies the file; others cost what they did.

**Regression.** A second model tester restored the nodes and a client's file to the same state. The next entry fitted that file, which no longer regained a revocation that the client knew.
The first correction gave the whole state to a file that lacked a restriction or a rotation, and no destruction. A third model tester then lost a `key enable`, so that the cancelled key was erased, and a revocation beside a lost destruction.
A fourth lost a policy and a withdrawn permission, so that a client signed again.
Now a file that lacks a restriction, an enabling, a rotation, a policy or a client's record gets the whole state, whatever else it lacks. That is the behavior from before the fix.

**Two discarded destructions.** If the first was then completed with another file, the client's file refused the next entry, and got the whole state with the second destruction.
After a refusal, the program now adds the ancestors of the new entries and the changes that those list. It keeps that result only if the file then refuses nothing and still lacks a destruction, and the rule above does not apply.
Those entries are ancestors of a new one, so the file needs them anyway. In all other cases the result is unchanged.

**Cost.** Any other older copy that fits the nodes' next entry cannot be told from a discard. It regains another change, such as a layout, a node's replacement or a recovery set, only with its entry, or from another program.
If a discard has deleted one of the kinds above, a running client returns the whole state, with every other discarded change. `cluster sync` then withholds them again. Programs of 0.2.0-alpha.4 still write everything back.

**Tests.** `discarded_destruction_stays_out_of_the_file_of_a_running_client` was the expected failure, and now also covers a command's session. `running_client_completes_an_older_copy_of_its_file` guards the earlier behavior.
`discarded_destruction_stays_out_of_the_file_beside_a_repeated_one` was an expected failure too. The tests whose names begin with `running_client_returns_a_lost` each failed without their correction.
