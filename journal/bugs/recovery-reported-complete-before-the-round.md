# A report and `--watch` claimed a complete recovery before the catalog's round

**Found by** a model tester. The 5 holders of a key, among 12 nodes, were restored to before its creation. `node status --watch` exited with 0 for all 5, and `report save` for 2. A second later each reported the key as unrecoverable.

**Cause.** `recovery.is_complete` does not wait for the round of a node that has repaired a share, or beyond 3 s. Only `cluster status` also read `is_catalog_unchecked`.

**Fix.** The signed report, `--watch` and the text of `node status` claim a complete recovery only after the round. The field itself is unchanged, because readiness and the approval of the next replacement must not wait minutes for a large catalog.

**Cost.** `node status --watch` and `node approve --watch` end after the round: seconds later with thousands of keys, and minutes with 10 million.

**Test.** `report_and_watch_pass_only_after_the_round` in the CLI's tests.
