# One slow sync locked new clients out of the co-signer for 90 s

**Found by** a model tester, who delayed one sync by 4 s at 4,000 requests/s. A model review added callers that never read a response, bodies and batches without a bound on their memory, and uploads that reserved 52 MiB each.

**Cause.** The client opened a connection for each request and pooled them all, and idle connections kept the server's 8,192 permits.

**Fix.** A client has at most 1,024 open requests. At its limit, the server closes its oldest connections, and gives each 5 s to write a response. Bodies are charged to a budget as they arrive, and are refused at once when it is spent. The gateway forwards 64 calls of a batch at once, and decodes long bodies and PSBTs on other threads.

**Test.** `tests` in keymend-http, and `test_batch_has_a_bounded_number_of_calls_at_the_node`.
