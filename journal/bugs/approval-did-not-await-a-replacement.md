# An approval described lost keys as waiting for a blank replacement

**Found by** the test of the documented commands.

**Symptom.** The third of 3 consecutive approvals showed "0 keys are lost, and 47 keys wait for nodes 3", although node 3 had just been replaced.

**Cause**, by reading. `node approve` waits for nodes that started recently. Node 3 had already run for that long, but only to await its own approval.

**Fix.** A node also counts as starting if the change that approves its incarnation was submitted recently. The first version used the time of the proposal,
which can be days earlier.

**Limit.** The time is that of the submitter's clock, and an `--offline` submission can reach the nodes later. The command then does not wait, and counts the node's shares as missing.

**Later.** The time of the submission still missed an approval that was delivered late. The node now reports when it got its approval.

**Tests.** `replacement_is_awaited_after_it_gets_its_approval`, `node_reports_when_it_has_got_its_approval`.
