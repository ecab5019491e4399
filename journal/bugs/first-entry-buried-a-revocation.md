# The log's first entry ended a revocation from an outdated file

A model tester revoked a client offline during the upgrade from 0.2.0-alpha.3, with a file that lacked an earlier revocation and enrollment. `cluster sync` exited with 0, and the client signed.

**Cause.** Entry 0 orders none of its changes, so the old enrollment counted as later than the new revocation.

**Fix.** While the nodes have no log, a restriction of the file that would not be in force is withheld. `cluster sync --operator-key` commits entry 0, and then the restriction in entry 1.
If a node has already taken it from its own file, voters require it in entry 0. The command then finds it by its submission time, and exits with 1 and "NOT IN FORCE".

**Rejected.** Ranking entry 0 by submission times: a wrong clock would change existing clusters, and two releases would derive different clients from one log.

**Open.** That revocation needs a repetition, and no command can avoid it. Voters refuse an entry 0 that lacks a change of theirs, and every node ranks a change by the first entry that lists it.
Changing either rule changes the log's format, and voters of 0.2.0-alpha.4 would disagree. A new revocation needs the operator quorum, and `cluster sync` has one key.

**Tests.** `outdated_revocation_outranks_the_history_in_the_first_entry`, and the expected failure `outdated_revocation_holds_if_a_node_starts_with_it`.
