# One corrupt log added a co-signer to a row

**Found by** a model review.

**Symptom.** A corrupt node co-signs a client's batch with a key of its own and logs that. `audit query` listed the key among the co-signers
of a `verified` row.

**Cause.** A row had the union of all valid co-signatures, so that no log could omit one.

**Fix.** The union covers the keys that a policy has named, whose signatures a node cannot make. Any other key needs the checkpoints of 3
nodes, of which one is honest.

**Cost.** A co-signer that no policy names is not listed if a log of the first 3 signers is missing.

**Test.** `query_rejects_forged_events_and_reports_a_modified_log`.
