# `audit query --client NAME` omitted a rotated key

**Found by** a model tester.

**Symptom.** With a cluster file from before `client rotate`, the query printed 1 of 3 signatures and exited with 0.

**Cause.** The filter preceded the check for an unknown client. It also knew only the newest name of each key.

**Fix.** An event of an unknown client that meets the other filters gives exit code 4. A name selects every key that has had it. There is no
cost.

**Test.** `client_filter_reports_a_key_that_the_cluster_file_lacks`.
