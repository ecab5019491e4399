# A withheld entry held back a cancellation, a revocation or a policy

**Found by** model testers, after restores of all disks. The disks had a key's destruction, and its cancellation followed a withheld change and a rotation, so the holders erased the key.
In the same way a revoked client signed, an expired policy or schedule stayed undelivered, and a cancelled key stayed scheduled.

**Cause.** A node took a rotation, a cancellation or an expired change only with its entry and all earlier ones.

**Fix.** [Excerpts](../lost-changes.md#excerpts): `POST /v1/cluster/excerpt`. That section has the argument, the costs and the rejected options.

**Tests.** Four expected failures pass: `lost_cancellation_of_a_restored_destruction_holds_behind_a_withheld_destruction`, `lost_cancellation_holds_behind_a_rotation_and_a_withheld_destruction`
and both `lost_revocation_holds_behind_*`. `lost_changes_match_the_model_in_any_order` has lost its exemption. `excerpt_needs_certificates_and_permits_nothing_without_the_prohibitions` checks the node's side.

**Not a bug.** The known issues said that a delivery of several pages can be cut between a destruction and its cancellation. `upload_changes` sends one upload, and a node
applies it only with the last page, as it does with a peer's pages (`node_applies_no_change_before_the_last_page`).
