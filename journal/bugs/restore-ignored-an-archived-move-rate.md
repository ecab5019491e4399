# A restore accepted a cluster that lacked an archived move rate

**Found by** a model review of changed tests. The fix for a discarded `key enable` had also exempted move rates, and the test's expectation was changed with it.

**Cause.** A move rate was taken for harmless, but a lower one is a restriction.

**Fix.** The exemption is gone, and the test has its earlier assertion again, beside one for a disabling.

**Test.** `restore_refuses_a_cluster_that_lacks_changes_of_its_archive`.
