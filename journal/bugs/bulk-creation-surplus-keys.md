# Bulk creation with a long timeout left surplus keys

**Found by.** A model review.

**How it showed.** With a timeout above 20 s, a request ID that timed out was replaced at once, and its key could still settle.

**Cause.** The 20 s of retries were counted from the start of the first call.

**Fix.** They are counted from its end.

**Test.** `bulk_creation_retries_its_request_id_after_a_long_timeout`.
