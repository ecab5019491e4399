# A move counted as a refresh (V7)

**Found by** a model tester, whose HTTP client used one request ID to create a key and to refresh it. After a move, the refresh returned 200 and dealt nothing, so old shares stayed valid.

**Cause.** A repeated refresh is recognized by the version's origin, a hash of the client and the request ID. A move has the key's seed as its origin, which is that hash for the creation.

**Fix.** The coordinator and each dealer refuse such a refresh with `invalid_request`. It cannot be served: clients check that the origin is their request's hash, and a version with that origin is no refresh to its holders.

**Test.** `versions::refresh_with_the_request_id_of_the_creation_is_refused`.
