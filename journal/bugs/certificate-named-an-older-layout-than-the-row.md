# A late cancellation left a moved key unresolved

**Found by** a model tester. Forty keys moved after their schedule, and were erased while the old layout was active. After a late cancellation and a restart, `key list` failed with 38 unresolved keys.

**Cause.** The former holders had counted the period first, so the certificate named their layout. A holder ignores a row only up to the layout of its certificate.

**Fix.** A node [waits for 3 votes in each active layout](successor-counted-the-period-for-holders.md), and names the newest. No row that exists at that time has a later layout. The rule for rows is unchanged.

**Still open.** A certificate of the older layout is still valid. A corrupt node or one of 0.2.0-alpha.4 can assemble it, and a key can move while its certificate is undelivered.
A holder cannot refuse it: its peers that have it no longer vote, so the erasure might never end. The layout cannot be raised either, because the signers must be its holders.

**Tests.** `erasure::listing_is_determined_after_a_late_cancellation_for_a_moved_key` failed before the fix. `known_issues` has the open case.
