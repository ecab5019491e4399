# `audit query --digest` counted other rows against `--max-rows`

**Found by** a model tester.

**Symptom.** A query for one digest failed with "more than --max-rows requests match" once the logs had that many ECDSA signatures.

**Cause.** Two of five signers log no arguments. Their events became rows, which were dropped only after the limit had been checked.

**Fix.** With a path or a payload, a first pass collects the hashes of the requests that are verified to have other arguments.

**Cost.** Such a query reads the logs twice, and keeps a 32-byte hash of each other request that meets the remaining filters.

**Test.** `payload_filter_compares_bytes_and_counts_only_matching_rows`.
