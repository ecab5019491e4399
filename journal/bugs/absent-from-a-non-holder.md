# A node that holds no share reported an existing key as `absent`

A model tester found it with `GET /v1/status/keys/{key_id}`.

**Cause.** Inventories cover only the keys that two nodes share, so their comparison says nothing about other keys.

**Fix.** A node that no layout makes a holder answers `unknown`.

**Test.** `node_that_is_no_holder_does_not_report_a_key_as_absent`.
