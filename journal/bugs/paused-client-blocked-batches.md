# A client that did not read made a node refuse all batches

A model tester left 26 batch responses unread. The idle node refused another client's batches as `overloaded` until the first one disconnected.

**Cause.** A client's unsent response held its part of the 48 MiB pool without a limit, and could not be evicted.

**Fix.** A response leaves in chunks of 64 KiB, each of which counts as progress. A full pool closes the connection of the oldest response that has
made none for 2 s. Evicting by age alone would close the connection of a client on a slow link. Failing only the stream would leave its buffers
uncounted.

**Cost.** The other requests on that connection fail too. For up to 2 s, a full pool still refuses.

**Test.** `full_response_pool_closes_only_the_connection_that_does_not_read`.
