# A start erased the evidence of a missing ring

**Found by** a model tester.

**Symptom.** After a power loss, the logs moved to new directories without `.ring`. `audit query` exited with 4, but with 0 once the nodes had started there, although it lacked 30 of 30 signatures.

**Cause.** The start read an absent ring as empty, and created a new one.

**Fix.** If the last checkpoint has `is_final: false` and there is no ring, the start warns, and its `restart` line has `is_ring_missing`. Only directory format 6 has such checkpoints.
The query counts the time between the adjacent checkpoints as missing. [Two later fixes](audit-query-trusted-uneven-copies.md) cover a log that is older than its ring, and other copies.

**Cost.** After 3 such starts, a query needs `--since` or `--until`, even if the rings had no event that the logs lack.

**Tests.** `query_reports_three_copies_without_their_rings_or_ends`, which had expected exit code 0 after such a start.
