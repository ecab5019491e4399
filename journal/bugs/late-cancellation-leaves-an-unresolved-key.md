# A late cancellation leaves an erased key unresolved

**Open.** Seed 1000171013482 with stand-in arithmetic fails with "P6: a listing does not end". Neither the product nor the check has changed, so it still fails.

**Cause.** The destruction of a key reached all nodes at 9.7 s, and all 5 holders erased it by 11.0 s, as T7 permits. All nodes restarted at 12.8 s.
The cancellation spread from 12.9 s, so the key was enabled again. The holders opened tasks for its catalog row, and found it unrecoverable.
The erasure had removed every settle certificate, so `find_lost_record` has no record, and `scan_keys` reports the key in `unresolved_key_ids`.
Each request is answered at once, but `check_listing` repeats a page until it passes `check_determined`.

**Effect on the product.** The page is correct, and is what [the API](../../docs/reference/api.md#routes) specifies for a key without a verifiable certificate.
But a client that needs verdicts gets `unavailable` for that page until the operators destroy the key again. A directed run showed no change after 600 s.
A restart before or after the cancellation has this effect. Without one, no task opens: a read fails with `key_not_found`, and the listing omits the erased key.

**Why the check is wrong.** [The simulated operators](../../docs/internals/simulation.md) destroy such a key again, but the final phase schedules `destroy_erased_keys` after `RESUMPTION_TIMEOUT`.
Convergence ignores the erased key, and held at once. `check_listing` then started with the same `RESUMPTION_TIMEOUT`, so its deadline and the intervention were both at 42.385980 s.
The check thus demands a verdict that the documented product gives only after the intervention.

**Age.** The directed test fails in the same way on 0e4e7509, which precedes 0d68028d, 53ec3f0e, 3432ac32 and 12f147ba.

**Proposed fixes, neither tested.**

- Check: if a page is undetermined only because of keys that the checker knows as destroyed, run `destroy_erased_keys` at once, and keep the deadline. That stays as strict for every other key. It needs an independent review.
- Product: let a page report a key as unrecoverable without a certificate. That changes the response format and what a client can verify (P8), so it is no small fix.

**Test.** `known_issues::listing_is_determined_after_a_cancellation_that_follows_the_erasure` expects the failure, and checks the workaround.

Seed 1000171036910 has the same sequence of events in its trace.
