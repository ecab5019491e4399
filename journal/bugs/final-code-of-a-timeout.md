# A timeout carried the final code of one node

A model tester let one node miss a `key enable`, and stalled the other 4. The gateway answered `DisabledException`, which AWS SDKs never retry.

**Cause.** `Error::get_code` returned the last refusal before a timeout, although fewer than 3 holders had given it. The `code` in the CLI's
JSON errors had the same source.

**Fix.** A timeout passes on only a retryable code. Its message still quotes the last refusal.

**Test.** `reports_transient_errors_as_those_that_aws_sdks_retry`.
