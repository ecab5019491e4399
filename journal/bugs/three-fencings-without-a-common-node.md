# Three simultaneous fencings could each see only one other

**Found by** a model review. Three real commands that reached every node did not show it.

**Cause.** A command announces its fencing to a majority. Two majorities share a node, but three need not: A sees B, B sees C, and C sees A.

**Fix.** The command repeats the announcement. The second round reports every fencing whose first round ended earlier, so the last command sees all others.

**Cost.** One more request per node and fencing.

**Test.** `one_of_three_commands_without_a_common_node_sees_both_others`.
