# A restore into the own cluster ignored the archive's omitted changes

**Found by** a model tester. All nodes that enforced an omitted disabling, freeze and policy were lost. The restored keys signed.

**Cause.** The comparison of the archive with the cluster covered only valid changes.

**Fix.** `restore propose` is refused until the quorum adopts or lifts each omitted change that only the archive has. `--from-file` reads them from there.
Copying only the keys' restrictions would have dropped an omitted revocation.

**Test.** `own_cluster_must_decide_on_an_omitted_change_that_only_the_archive_has`.
