# `can-stop` counted nodes that were shutting down

A model tester sent SIGTERM to 2 nodes, and ran the runbook's next steps within their 7 s of draining. `cluster status --check` and
`can-stop` for 2 more nodes exited with 0. After those stopped, 63 of 90 keys could not sign.

**Cause.** Only `/readyz` knew of the signal.

**Fix.** The signal reaches the `Node`. Its status has `is_stopping` and is not ready, and its heartbeats take it out of every count of verified
holders. `/readyz` now reads that status too. A new `NodeFault` would have been less code, but the SDKs create no key on a node with a fault,
and a draining node still serves.

**Test.** `terminated_node_fails_its_readiness_check_while_it_still_serves`.
