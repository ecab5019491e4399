# Old shares of a key that was lost during its move blocked `layout retire`

**Found by** a model tester, once. The refusal said only that a node "holds 1 keys that await a move", and no remedy was known.

**Cause.** The simulator ran 32 combinations of 1, 2 or 5 new holders, 1 to 5 remaining old shares, and 3 or 5 lost disks. With 3 old shares, the key moves again and nothing blocks.
With 1 or 2, the key is listed as `unrecoverable`, and those former holders keep their shares (V1).

**The refusal stays.** Two old shares and one salvaged disk bring the key back, and a retirement removes drained nodes. Erasing or ignoring those shares would turn a recoverable loss into a final one.
A lost key that has not moved blocks in the same way.

**Fix.** The refusal now names the remedies if a node reports an unrecoverable key. A destruction and a restore each end it.

**Tests.** `old_shares_of_a_key_that_is_lost_during_its_move_block_the_retirement_until_its_destruction` and `restore_of_a_key_that_is_lost_during_its_move_permits_the_retirement`.
