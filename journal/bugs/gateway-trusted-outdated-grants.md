# The gateway signed in another namespace just after its grants had widened

**Found by** a model tester, in [the first fix](gateway-signed-in-another-namespace.md). The caller got an error, but 3 holders had signed.

**Cause.** The gateway skipped the read if its own cluster state restricted the client to one namespace. That state is up to 5 s old.

**Fix.** A client that may read now reads each key before its first use, whatever its other grants are. That depends on no cluster state.
For a client without `read`, the gateway first merges the states of 3 nodes. It caches a key once a read or a signature has shown its namespace.

A model review found a regression: for 5 s after the client had lost `read`, each first `Sign` was refused. A denied read now causes that merge too
(`test_gateway_keeps_signing_after_its_client_loses_the_permission_read`). It also found that the merge accepted one answer, or 3 of one zone.
It now needs 3 nodes that can hold a key together (`one_zone_confirms_no_cluster_state`).

**Limit.** Without `read`, only a signature shows a key's namespace. A grant that arrives between that merge and the signature therefore
still causes one, which the gateway discards. Requiring `read` would stop the services that are enrolled with `sign` alone, as documented.

**Cost.** The first `Sign` with each key takes one more round trip, and with `read` it needs 3 reachable nodes. It was not measured.

**Test.** `test_cluster_signs_nothing_in_another_namespace_after_the_grants_widen`.
