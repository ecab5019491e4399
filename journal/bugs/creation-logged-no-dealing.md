# A creation logged no dealing

**Found by** a model tester.

**Symptom.** After 3 creations, no log had a `dealt` event.

**Cause.** The event names a key ID, which exists only after all 5 dealings.

**Fix.** A dealer logs `dealt` with the key's seed when it sends its sub-shares, once per request. A repetition spends the budget of dealings.

**Rejected.** Logging once the key ID is known would miss a dealer that crashes after its sub-shares have left.

**Cost.** A second line per key and holder, which counts in the quota of creations and in the backlog. [The time of a bulk creation](event-ring-missed-events.md#the-time-of-a-bulk-creation) includes it.

**Tests.** `creation_logs_its_dealings`.
