# Every blank node raised `KeymendNodesInMinority`

**Found by** a model tester, with Prometheus. The critical alert advised a repair of the network during an ordinary replacement.

**Cause.** A node has no links before its approval, and the rule counted every node with the label `minority`.

**Fix.** The rule leaves out the nodes that await their approval, which have an alert of their own.

**Test.** `deploy/alerts.test.yml`.
