# An earlier proposal undid an offline revocation

A model tester proposed the new enrollment of a revoked client, revoked it again offline from an older file, and submitted the proposal. The client signed.

**Cause.** Both revocations had the same sequence number, and that number is all that a proposal says about what it knew.

**Fix.** A grant or an enabling adds the count of the restrictions that have left its subject's number unchanged. So every further restriction changes the number that the check expects:
it raises either the subject's number or that count, and the count is reset only by a record that is no restriction.

**Rejected.** Raising the repeated restriction in the merge: enrollments of existing logs would be revoked by the upgrade, and releases would disagree. Nodes derive the same records as before.

**Test.** `every_further_restriction_outdates_a_proposed_grant`.
