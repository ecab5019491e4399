# Requests over an HTTP limit raised no alert

**Found by** a model tester. With more busy clients than `max_connections`, 61% of signatures failed, and no alert was pending.

**Cause.** Those refusals count only in `keymend_http_refused_requests_total`, which no rule used.

**Fix.** `KeymendRequestsFailing` and `KeymendSigningRefused` each have a rule on that counter, with `operation="http"`. The node does not read a refused body, so a refused batch counts as one request.

Test: "the HTTP layer refuses a tenth of the requests, and later most" in `deploy/alerts.test.yml`.
