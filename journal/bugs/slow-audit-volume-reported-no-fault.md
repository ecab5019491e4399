# Audit events were pending for 5 s without a fault

**Found by** a model tester.

**Symptom.** With syncs of 2.5 s, the median signature took 5.1 s, and no node had a fault.

**Cause.** The stall was the age of the current operation, but an event waits for two.

**Fix.** The age of the oldest awaited event that is not durable counts too.

**Tests.** `stall_counts_the_age_of_the_oldest_event`.
