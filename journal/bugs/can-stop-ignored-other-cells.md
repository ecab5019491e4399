# `can-stop` ignored other cells

A model tester found that it exited with 0 while the keys of another cell had 2 live holders. It promises 3 for every key.

**Cause.** It inspected only the cells of the named nodes.

**Fix.** It inspects every cell.

**Cost.** One inspection per node of the cluster. An outage in one cell now fails the check for all cells.

**Test.** `node_cannot_stop_while_the_keys_of_another_cell_lack_holders`.
