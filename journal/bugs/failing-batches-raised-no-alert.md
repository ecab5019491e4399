# `KeymendRequestsFailing` did not fire for failures in batches

**Found by** a model tester. 80% of signatures failed in batches 40 s apart, and the alert alternated between pending and inactive.

**Cause.** The term that ends the alert with an outage covered only the last scrape interval, so each pause reset `for: 2m`.

**Fix.** The ratio of the last 90 s must be low too. With 2 minutes, an outage of seconds would fire the alert. **Cost:** it resolves up to 75 s later, and an outage of about 45 s can fire it.
Batches that are more than 75 s apart still reset it.

Test: "a batch fails every minute, between successful requests" in `deploy/alerts.test.yml`.
