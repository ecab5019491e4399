# `backup status` passed an archive that lacked a namespace's policy

**Found by** a model tester. Nothing prompted an export, so a restore into a new cluster did not warn of the policy, and the keys signed without co-signers.

**Cause.** The command compared only the policies of single keys.

**Fix.** It compares those of their namespaces too.

**Test.** `status_fails_for_an_archive_without_the_policy_of_a_namespace`.
