# Open: `audit query` misses a restore of all logs, and 3 omitted logs

**Found by** model testers. In both cases the command exits with 0 although rows are missing.

## All logs equal an earlier state

**No fix exists.** Take two histories: the nodes stop, are backed up and start later; or they stop, are backed up, start, sign, are restored and start later.
Both leave the same logs and the same `cluster.json`, which are all that the command reads. Exit code 4 for the second history means exit code 4 after every stop of a cell.
Only a record outside the restored disks tells them apart. The command uses those that exist: an archived file, or the log of a peer that was not restored.

**Test.** The expected failure `query_reports_a_restore_of_all_logs`.

## Three current logs are left out

**Cause.** The command counts absent logs, but reports them only beside one of a replaced, restored or incomplete log.

**Attempt.** Without that condition in `describe_absent_logs`, the test below passed. But every query of one node's log or archive then exited with 4, and 5 tests in `evidence.rs` failed.
By the same rule, so would a query of one cell of a larger cluster, with no option that avoids it. The manual of 0.2.0-alpha.4 says that omitted logs are not reported, so programs can depend on exit code 0 there.
The command cannot tell a deliberate selection from an omission without a new option. The change was undone.

**Test.** The expected failure `query_reports_three_omitted_logs`.
