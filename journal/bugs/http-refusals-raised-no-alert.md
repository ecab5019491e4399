# Requests over an HTTP limit raised no alert

**Found by** a model tester. With more busy clients than `max_connections`, 61% of signatures failed, and no alert was pending.

**Cause.** Those refusals count only in `keymend_http_refused_requests_total`, which no rule used. A verified request over the 48 MiB of open requests reached no counter at all.

**Fix.** `KeymendRequestsFailing` and `KeymendSigningRefused` each have a rule on that counter, with `operation="http"`, and it includes those requests. The node does not read a refused body, so a refused batch counts as one request.

Tests: `server::tests::counts_a_verified_request_that_exceeds_the_memory_limit`, and "the HTTP layer refuses a tenth of the requests, and later most" in `deploy/alerts.test.yml`.
