# An undetermined row blocked a retirement

**Found by** simulator seed 130093819 at 50edee6d (L4). No key was lost, and no answer was wrong.

**Cause.** A key moved to another cell, where it was dealt twice. Of its former cell, 2 nodes learned the later version, 2 the earlier one, and the fifth was dead.
Announcements stay within a cell, so nothing else arrived. The later row had no 3 witnesses, and no majority lacked it. It stayed undetermined, the 2 outdated nodes
reported `is_catalog_unchecked`, and `layout retire` waited until the dead node was replaced.

| Option | Result |
|---|---|
| Ignore an undetermined row for which the node is not responsible | Rejected. A retirement passes that responsibility to other nodes, and no new pass follows it |
| Announce each version to the cells of all active layouts | Rejected. An announcement can be lost, and the stall would remain |
| Ask the key's holders | Chosen. Their settle certificate is a source of rows already |

**Argument.** The node handles the row like a `Changed` message from its reporter, with that peer's quota. A reporter can send that message anyway, so it gains nothing.
The row stays undetermined until a pass decides it by the unchanged rule.

**Test.** `holders_decide_an_undetermined_row_so_that_its_former_cell_can_retire`.
