# A power loss left permanent damage if a record exceeded a page

**Found by** a model tester. After 6 power losses during concurrent refreshes, 4 or 5 of 5 nodes retained damage and the cluster stayed unhealthy. No key was lost.

**Cause.** An entry with about 5 versions continues in a second page. If only the first was free afterwards, the rest looked like a destroyed page of other records.

**Attempt, undone.** No content tells the two apart, so 6e42d8a synced a record's pages in ascending order, and their erasure in descending order. A model tester showed that
a kill between those syncs then tore the record too. The node recorded a lost store, and listings failed with 2 nodes down. Kills are more common than power losses.

**Test.** `torn_long_record_leaves_no_damage`, an expected failure.
