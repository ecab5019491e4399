# Errors of a co-signer had no code, and failed batches counted as `ok`

**Found by** a model tester, who got `"code": null` from `sign --json` for a denial, a pending approval and an outage, and by a model review of the gateway's metric.

**Cause.** The CLI reduced the wallet's error to its message. The metric looked only at a top-level `error`.

**Fix.** The CLI keeps the error, and prints its code and `approval_id`. The metric looks at each call and item.

**Test.** `test_json_error_has_the_code_of_the_cosigner` and `test_unreadable_key_fails_only_its_items_and_is_no_success`.
