# A restored named key could not move to a later layout

**Found by** a model tester's fuzzer. It restored a whole cell from snapshots while 3 layouts were active. Two named keys stayed `blocked` with `key_unattested` on one node each, and their moves never ended. They still signed.

**Cause.** A named key of a retired layout needs a row (I4), and a task learned of rows only through K4. That gives the row of a retired layout to the holders in the oldest active one.
A holder that only a later layout had ignored the row in its own catalog, and refused the dealing.

**Fix.** A round that ends with `key_unattested` looks the key up in the node's catalog, with at most one lookup per task in progress. A row attests the key in the next round, and has no other effect on the task.
A recipient that refuses a dealing for that reason looks the key up too, and remembers up to 4,096 results for the next dealing. A second model tester had found a blank replacement that kept refusing, with no blocked task.

**Argument.** [The rule](../retired-names.md#the-rule) already accepts any row of the node's catalog. The sources of rows are unchanged, so no honest node has one for a foreign key. The row of an omitted layout does not count.

**Rejected.** Opening a task for the row on the holders in every active layout. A row does not show whether its key has a name, so each unmoved key would get one.

**Cost.** One read of the catalog per round or refused dealing of an unattested key.

**Test.** `restored_key_with_a_row_moves_to_a_holder_that_only_the_newest_layout_has`, which timed out before. The fuzzer's seed failed in 3 of 3 runs on real processes, and passed with the fix.
`restored_key_with_a_row_moves_to_a_holder_without_a_round` covers the recipient. The second tester's directories left keys blocked in 2 of 4 starts with the tasks' lookup alone, and in 0 of 6 with both.
