# A node started before its needed peer announced an omitted revocation

**Found by** a model tester.

**Cause.** The peer got the rotation from the starting node, and sent its new state before the heartbeat that announces the omission. The wait for that heartbeat had been removed as redundant.

**Fix.** The wait is back.

**Test.** `starting_node_waits_for_the_announcement_of_its_only_informed_peer`.
