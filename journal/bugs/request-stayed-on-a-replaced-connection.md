# Requests stayed on a dead connection that the client had replaced

**Found by** a model tester.

**Symptom.** After a firewall had dropped the established connections, a quarter of concurrent creations and refreshes timed out, although new connections worked.

**Cause.** A probe closes the connection that it replaces, but a direct request did not. The node then looked responsive, so nothing ended an unhedged request on the old connection.

**Fix.** A direct request probes the connection that it replaces, and closes it if no answer arrives. Closing it at once would fail the requests to a node that was only 15 ms late.

**Test.** `direct_request_closes_the_replaced_connection_only_if_it_is_dead`.
