# A power loss left permanent damage if a record exceeded a page

**Found by** a model tester. After 6 power losses during concurrent refreshes, 4 or 5 of 5 nodes retained damage and the cluster stayed unhealthy. No key was lost.

**Cause.** An entry with about 5 versions continues in a second page. If only the first was free afterwards, the rest looked like a destroyed page of other records.

**Fix.** No content tells the two apart, so the store avoids that state. It syncs a record's pages in ascending order, and their erasure in descending order.

**Cost.** One more sync per further page, for each run of pages that is written and for each erasure. Shorter records take none. It was not measured.

**Test.** `power_loss_while_new_and_long_records_are_written_or_erased_leaves_no_damage`.
