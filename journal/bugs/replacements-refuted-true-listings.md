# Replacements refuted the listings of their lost keys (R8)

**Found by** a model tester, on real nodes. After 3 lost disks, the 2 survivors paused for 2 s. `node status --watch` exited with 0, although all 400 keys were lost.

**Cause.** Any 2 holders without a version refuted its listing, also other replacements. After 8 refutations, no listing of the survivors delayed the completion.

**Fix.** If the peer that listed the version has not answered, a node that may have lost keys counts only holders that claim a complete inventory or show another version of the key.

**Argument.** The rule refutes less, so no completion is earlier. Beside one replacement and one corrupt holder, the 3 other holders apply the old rule, complete, and then count.

**Limit.** Three holders that are restored to disks without the key see what 3 correct nodes see beside 2 corrupt ones that invent it. They still complete, until the survivors answer.
Expected failure: `restored_holders_do_not_refute_the_listings_of_silent_survivors`. A model review showed that one restored holder beside 2 replacements completes too.
It could tell the difference, but no fix was tried (`restored_holder_is_incomplete_beside_replacements_and_silent_survivors`).

**Test.** `unrecoverable::replacements_do_not_refute_the_listings_of_silent_survivors`.
