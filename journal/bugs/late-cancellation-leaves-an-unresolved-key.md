# A late cancellation left an erased key unresolved

**Found by** the simulator. Seeds 1000171013482 and 1000171036910 of commit 8b6b16aa, with stand-in arithmetic, failed with "P6: a listing does not end".

**Cause.** The destruction of a key reached all nodes at 9.7 s, and all 5 holders erased it by 11.0 s, as T7 permits. All nodes restarted at 12.8 s.
The cancellation spread from 12.9 s, so the key was enabled again. The holders opened tasks for its catalog row, and found it unrecoverable.
The erasure had removed every settle certificate, so `find_lost_record` has no record, and `scan_keys` reports the key in `unresolved_key_ids`.
Each request is answered at once, but `check_listing` repeats a page until it passes `check_determined`.

**Effect on the product.** The page is correct, and is what [the API](../../docs/reference/api.md#routes) specifies for a key without a verifiable certificate.
But a client that needs verdicts gets `unavailable` for that page until the operators destroy the key again. A directed run showed no change after 600 s.
A restart before or after the cancellation has this effect. Without one, no task opens: a read fails with `key_not_found`, and the listing omits the erased key.

**Wrong guess.** The first analysis blamed the check, which demands a verdict before the simulated operators destroy the key again. But one erased key must not stop every listing, so the check is unchanged.

**Fix.** The erasure certificate stays on disk after a cancellation. A holder that has nothing else of the key ignores the key's row, unless that is of a later layout than the certificate.
So a restart no longer changes the outcome: a read fails with `key_not_found`, and the listing omits the key. Such a holder adds the certificate to its answer to a query.
A replacement stores it once it has found the key unrecoverable, if the signers are known holders.

**Argument.** A row keeps restored holders from denying a key (K4). A denial or an omission needs 3 holders, and each that lacks a certificate still obeys its row.
If 3 holders have a certificate and no share, at most 2 shares remain, and one correct holder has found the destruction final. So only a key that T7 has ended is denied.
If 3 shares remain, their holders list the key, and the others repair it without a row. If 1 or 2 remain, their record makes it `unrecoverable`.
A key that survived and then moved has a row of a later layout, which counts again.

**Limit.** Two corrupt holders can keep a certificate of a destruction that was cancelled in time. If 3 disks of that key are later lost, they can make it look nonexistent instead of lost.

| Option | Result |
|---|---|
| Ignore the row of each key that has had a destruction | Would hide a real loss after a timely cancellation |
| Keep the settle certificate beside the erasure certificate, and list the key as unrecoverable | A new entry format, and keys that are already erased lack it |

**Test.** `erasure::listing_is_determined_after_a_cancellation_that_follows_the_erasure` was the expected failure. It now also restarts and replaces all 5 holders.

**Correction.** The argument assumed that a row of a later layout means a move after the cancellation. But [a certificate could name an older layout than the row](certificate-named-an-older-layout-than-the-row.md).
