# `restore enable` enabled a key after an offline disabling

**Found by** a model tester (`backup/13`).

**Cause.** A restore's disabling counted as a hold if any record had the preceding number. An offline disabling had 1,000,000, and the carried one 1,000,001.

**Fix.** It is a hold only if restores have every number back to an enabling, or to 0.

**Rejected.** The tester proposed to exclude changes that carry a restriction for the key. But the change of a hold can carry a policy, and the record does not say which effect it has.

**Test.** `offline_disabling_turns_no_carried_disabling_into_a_hold`.
