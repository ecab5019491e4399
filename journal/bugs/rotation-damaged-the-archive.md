# An export after a rotation with omissions damaged a verified archive

**Found by** a model tester.

**How it showed.** A rotation omitted a node's approval. The next export deleted that change from the archive's `cluster.json`, and 10 of 20 verified keys, whose
certificates the node had signed, could no longer be restored. A disabling that a rotation had omitted, and that every node still enforced, never reached the archive,
so the key signed in a new cluster.

**Cause.** The archive had a cluster file, which holds only the valid changes.

**Fix.** Before it updates `cluster.json`, an export adds every omitted change, its own or a node's, to `omitted-changes.json`, and never removes one. They restrict as on a
node until they are lifted. A certificate or a dealing may verify in the state before any rotation. That grants retired operator keys nothing new: whoever has them and can
write to the archive could also remove the rotation from it. A restore into the own cluster uses only that cluster's state, so it names such a key until the change is adopted.

A first fix only made the export fail while a node reported an omission. The archive had lost the approval by then.

**Cost.** With omissions, each reader verifies the cluster state once per rotation.

**Test.** `archive_keeps_the_approvals_and_restrictions_that_a_rotation_omits`.
