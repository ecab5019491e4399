# An approval described lost keys as waiting for a blank replacement

**Found by** the test of the documented commands.

**Symptom.** The third of 3 consecutive approvals showed "0 keys are lost, and 47 keys wait for nodes 3", although node 3 had just been replaced.

**Cause**, by reading. `node approve` waits for nodes that started recently. Node 3 had already run for that long, but only to await its own approval.

**Fix.** A node also counts as starting if its incarnation was proposed recently.

**Limit.** That does not cover a proposal that was submitted long after it was made.

**Test.** `documented_commands_deploy_and_recover_a_cluster`, which depends on timing and failed once.
