# A withheld entry held back a cancellation, a revocation or a policy

**Found by** model testers, after restores of all disks. The disks had a key's destruction, and its cancellation followed a withheld change and a rotation, so the holders erased the key.
In the same way a revoked client signed, an expired policy or schedule stayed undelivered, and a cancelled key stayed scheduled.

**Cause.** A node takes a rotation, a cancellation or an expired change only with its entry and all earlier ones.

**Failed attempt.** [Excerpts](../lost-changes.md#excerpts-which-were-undone) delivered those changes without their entries. A model tester found seven regressions, listed there, and two of them erased a cancelled key.
An excerpt did not spread, and `cluster sync` took it for delivered once one node had it. So it was undone, and the tests that it had weakened have their earlier form.

**Fix of the erasure.** The nodes [verify the cancellation](../lost-changes.md#verified-cancellations) without applying it, and one holder that has done so prevents the erasure. That section has the argument and the costs.
The test is `withheld_cancellation_prevents_the_erasure_until_a_later_destruction`.

**Open.** The cancellation is still not in force, so its key does not sign, and neither is a revocation. The expected failures are `lost_cancellation_of_a_restored_destruction_holds_behind_a_withheld_destruction`, `lost_cancellation_holds_behind_a_rotation_and_a_withheld_destruction`
and both `lost_revocation_holds_behind_*`.

**Not a bug.** The known issues said that a delivery of several pages can be cut between a destruction and its cancellation. `upload_changes` sends one upload, and a node
applies it only with the last page, as it does with a peer's pages (`node_applies_no_change_before_the_last_page`).
