# A late cancellation left a moved key unresolved

**Found by** a model tester. Forty keys moved after their schedule, and were erased while the old layout was active. After a late cancellation and a restart, `key list` failed with 38 unresolved keys.

**Cause.** The former holders had counted the period first, so the certificate named their layout. A holder ignores a row only up to the layout of its certificate.

**Fix.** A node [waits for 3 votes in each active layout](successor-counted-the-period-for-holders.md), and names the newest. No row that exists at that time has a later layout. The rule for rows is unchanged.

**Still open.** A certificate of the older layout is still valid. A corrupt node or one of 0.2.0-alpha.4 can assemble it, and a key can move while its certificate is undelivered.
A holder cannot refuse it: its peers that have it no longer vote, so the erasure might never end. The layout cannot be raised either, because the signers must be its holders.

**Tests.** `erasure::listing_is_determined_after_a_late_cancellation_for_a_moved_key` failed before the fix. `known_issues` has the open case.

## The layout of the destruction

**Fix.** A holder with only a certificate also ignores the rows up to the newest layout that the log orders before the destruction.

**Argument.** Each voter has the destruction with all earlier entries, so a correct node names that layout or a later one. The holder thus ignores no row that a correct certificate would not have ended, and the argument of
[the earlier fix](late-cancellation-leaves-an-unresolved-key.md) holds unchanged. After a fork, the index of an entry does not prove that the voters had it; the layout can then be one that arrived between the certificate and the cancellation.

**Still open.** A forced destruction has no position, and a layout can follow the destruction while its certificate is undelivered. Ignoring those rows too would let 3 restored holders deny a key that was cancelled in time and then moved.

**Tests.** `listing_is_determined_after_a_late_cancellation_with_a_certificate_of_an_older_layout` now commits its changes, as every command does. Its uncommitted form stays an expected failure.

## A salvage of all 5 holders

If all 5 holders are replaced and salvaged from backups that precede an erasure, the shares return until the holders erase them again. No certificate has survived, so the disks equal those of a run in which a stopped holder delayed the erasure, and a cancellation follows.
In that run the salvaged shares are the only ones, and T7 promises the cancellation. So `node salvage` takes them and names the key. They never sign, and the backups had them all along.
