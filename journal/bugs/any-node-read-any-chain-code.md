# Any approved node could read any key's chain code

**Found by** a model review.

**Cause.** A holder answered the reconciler's `Query` with the key's records, whoever sent it.

**Fix.** It answers only a node that a record or any layout makes a holder of that key. Others get no answer, since an empty one would claim that the key is absent.

**Limit.** A node that relays a client's read or listing sees the answer.

**Test.** `query_returns_the_record_of_a_key_only_to_its_holders`.
