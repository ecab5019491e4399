# One status query refused the replacement of a single node

**Found by** the test of the documented commands, on a machine with too little CPU. `node approve` demanded a client key, although the other 6 nodes were healthy.

**Cause**, by reading, since the statuses were not recorded. A node is doubtful if its status is late, or while it compares a key that was just created. Two such nodes make an inspection necessary.

**Fix.** If that inspection is impossible, the command repeats the status query for up to 10 s. It does so again before a submission.

**Cost.** A justified refusal of this kind takes 10 s longer.

**Test.** `late_statuses_of_two_healthy_nodes_need_no_client_key`.
