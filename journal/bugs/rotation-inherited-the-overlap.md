# A repeated client rotation gave the new key the end of the earlier overlap

**Found by** a model tester. The second key was revoked, and the third expired with the first.

**Cause.** A rotation copied the old key's expiry, which the earlier rotation had shortened.

**Fix.** If a rotation wrote the old key's record, the new key takes the expiry of that rotation's successor.

**Test.** `repeated_client_rotation_does_not_inherit_the_overlap`.
