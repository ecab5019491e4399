# `key create --count` ignored the weights of cells

**Found** earlier, and listed in the known issues without its finder.

**Cause.** It gave every cell the same number of keys, so a small cell's nodes got too many shares.

**Fix.** Each round of batches is divided by the weights.

**Test.** `plans_the_keys_of_each_cell_in_proportion_to_its_weight`.
