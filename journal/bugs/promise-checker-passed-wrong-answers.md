# The promise checker passed a release that gave wrong answers

Model testers found false statuses, incomplete listings and endless retryable errors in b1e4f9b, which `tests/promises` had accepted.

**Cause.** It never looked at a status. It accepted any error for a disabled key or a revoked client, and any retryable error for a lost key.
No node failed after the loss of 3 disks. It also allowed 5% `overloaded` with a quorum, and excused nodes that lacked CPU time.

**Fix.** `status_checks.py` computes the statuses that each key can have had during each request, and judges every returned or listed status and every
final error by them. After the faults, answers about lost and destroyed keys must be final. Two new faults follow the loss: the survivors pause, and a
replacement is killed. Both allowances are gone; before that, a run at a load average above 30 had used neither in 28,923 items.

On b1e4f9b it now reports 6 incomplete listings, 1,744 false statuses and 25 errors that stay retryable.

**Wrong first versions.** It expected `key_unrecoverable` 0.1 s after a survivor's restart, but a node first needs its peers' inventories, and until then
answers the true `unavailable`. A sleep of 5 s followed. The final phase now starts once every node refuses the lost keys that it does not judge, and at the latest after those 5 s. A model review rejected a version that allowed 10 s and probed the judged keys. A listing after the last inspections showed two interrupted creations
that had settled meanwhile, so the listings now come first.

**Tests.** The falsified histories for `check_statuses`, `check_errors`, `check_final_answers` and `check_availability` in `test_promises.py`.
