# The gateway had a key of another namespace sign before it refused

The documentation listed it as a limit. A caller of the gateway could cause signatures, and audit events, with any key that the gateway's client may use.

**Cause.** The gateway learned the namespace from the descriptor that came with the signature.

**Fix.** If the cluster state lets its client sign outside its namespace, the gateway reads each key before its first use, and caches the key ID.
Otherwise the nodes refuse, so a client that is enrolled as documented needs neither `read` nor another round trip.

**Cost.** A client with wider grants needs `read` for `Sign`, and up to 20 MB for the cache. A `bip340` key of the gateway's own namespace
can still be refused after it has signed.

**Then.** A key ID is a hash over the scheme and the public key, so it shows no scheme. A client with only `sign` receives the descriptor only with a signature.
The gateway now always reads a key first, and refuses to start without `read`. That is the second of these options; one `client enroll` answers its objection.

| Option | Objection |
|---|---|
| An expected scheme in the signed request | It changes the request and peer formats |
| A mandatory `read` | It stops the gateways that are enrolled as documented |
| An invalid request, whose refusal names the scheme | It parses the unauthenticated text of an error, and logs a refusal for each key |

**Test.** `test_cluster_signs_nothing_with_a_refused_key`.
