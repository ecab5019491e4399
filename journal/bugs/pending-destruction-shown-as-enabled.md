# A key that was pending destruction was shown as `enabled`

A model tester saw `key show` print `enabled`, with addresses, for a key whose destruction was scheduled. The script is lost. The test
reproduces it with nodes that cannot write, and a client with an older cluster file.

**Cause.** A node acts on a change before it has stored it, but its `ETag` named the stored state. So the client's download got 304.
The client then treated a destruction that its own state lacked as a lie, and fell back to `enabled`.

**Fix.** The `ETag` names the state that the node acts on. An unconfirmed destruction counts as `disabled`.

**Cost.** A corrupt node can make a key look disabled by claiming its destruction. It could already claim `disabled`.

**Tests.** `takes_a_scheduled_destruction_from_nodes_that_cannot_store_it`. `takes_the_status_of_the_operators_from_their_signed_changes`
expected `enabled`, and now expects `disabled`.
