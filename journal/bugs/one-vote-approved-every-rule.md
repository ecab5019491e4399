# One vote evaded another rule's threshold

**Found by** a model tester. Ten transactions each moved 9 SOL and one unit of a token whose rule needs one vote. Above 10 SOL a day, the SOL rule needs three, but one approver moved 90.

**Cause.** If any rule demanded a vote, the amounts of all rules were stored as approved, so `above_per_day` never saw them.

**Fix.** An amount is approved only if the votes reach its own rule's threshold.

**Test.** `votes_count_for_each_rule_by_its_own_threshold`, with the mutation `approve-amounts-of-every-rule`.
