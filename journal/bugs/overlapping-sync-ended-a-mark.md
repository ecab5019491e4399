# A `cluster sync` that overlapped the return of 3 holders ended their protection

**Found by** a model tester, on real processes. It was a regression of [an unreleased fix](partitioned-holder-delayed-all-erasures.md).
Two holders had erased a key with a withheld cancellation, and had marked it, since the 3 restored ones were paused. Those resumed 7 s into a second `cluster sync`. The marks expired, and the 3 erased the key.

**Cause.** The command showed the cancellation only to the nodes of its status query, seconds earlier. The marked holders judge silence at the upload, and so assumed that the 3 got it too.

**Fix.** The command uploads it to every node that is not removed. A node without a status gets the whole log.

**Argument.** No node changes. Each node that got the request still gets the same one, and the others verify it as after a later `cluster sync`.

**Cost.** While a cancellation is withheld and a node is unresponsive, `cluster sync` waits for one more timeout: 22 s instead of 12 s in the tester's script.

**Limit.** The whole log must fit into the request's 16 MiB. Holders that the command cannot reach stay [unprotected](erased-holders-protected-no-restored-share.md).

**Test.** `withheld_cancellation_reaches_a_node_that_returns_after_the_status_query` failed without the fix, and so did the tester's script.
