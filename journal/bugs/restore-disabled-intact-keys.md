# `restore propose` disabled intact keys

**Found by** a model tester: keys that moved during the proposal (`backup/8`), and a key with 3 drained holders that were briefly unreachable (`backup/12`).

**Cause.** A slow node showed the new settled version, and the earlier answers of the others counted as its loss. A silent holder outside the newest layout always counted as lost.

**Fix.** A loss needs a round of queries during which the key's settled version has not risen. Until the timeout the key is asked again, and then it is named as unknown.
A proposal also waits for silent former holders. Nothing tells a dead node from a paused one, so `--ignore-former-holders` lets the operators say so.

**Cost.** A restore after the loss of 3 drained holders needs that option. The error names it.

**Test.** `version_that_settles_during_a_query_is_lost_only_after_another_query` and `key_of_silent_drained_holders_is_planned_only_on_request`.
