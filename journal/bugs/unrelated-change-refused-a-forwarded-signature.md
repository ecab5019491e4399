# An unrelated change refused a forwarded signature

**Found by** `check_availability` of tests/promises, in one full `.ci/run`. During the approval of a replacement, a healthy node answered 2 signatures with `unavailable`: "the cluster state changed while node_id 4 synced its audit log". That breaks P4.

**Cause.** Every signature that a node returns waits for the event of the last one that it has aggregated. A forwarded signature had no guard with its request, so [any change during that wait](queued-outputs-ignored-a-freeze.md) refused it.
The wait lasts one sync, so a healthy cluster rarely showed this.

**Fix.** `finish_route` gives it the guard that a coordinator's signature has. The namespace is from the descriptor, which the entry node has verified against the key ID. The signature waits as before, and a restriction during that wait still refuses it.

**Rejected.** Letting a signature without a guard skip the wait. A tick clears the guards, so a node's own signature could then precede its event.

**Cost.** One allocation and one map entry per forwarded signature. Not timed.

**Test.** `forwarded_signature_that_waits_is_refused_only_by_a_change_that_restricts_it` failed with the same message without the fix.
