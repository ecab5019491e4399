# One client's creations filled 4 audit volumes through a fifth node

**Found by** a model tester. Nodes 1 to 4 had 1 MB of audit space and node 5 had 4 MB. After about 2,850 creations, another client got `cannot write its audit log`.

**Cause.** Only the coordinator checked [the quota](client-filled-audit-volumes.md), and its refusal is retryable. The client failed over to node 5,
and the other holders logged without a limit.

**Fix.** Every holder checks the quota. Its status has `is_dealing_quota_exhausted`, so that clients place new keys elsewhere.

**Cost.** Keys of such a holder cannot be refreshed until it has space.

**Test.** `holder_with_an_exhausted_quota_joins_no_dealing_and_says_so`.
