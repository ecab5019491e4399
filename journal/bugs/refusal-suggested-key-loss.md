# A refused replacement suggested `--accept-key-loss` where `node confirm` was needed

**Found by** a model tester, who replaced a zone after a power cut.

**Cause.** The survivors had no majority of their cell, so they did not serve and their shares did not count. The refusal had one remedy for every cause.

**Fix.** While nodes are merging, the refusal names them and `node confirm` instead of the option.

**Test.** `refusal_names_the_confirmation_while_the_survivors_are_merging`.
