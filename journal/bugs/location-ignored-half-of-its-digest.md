# A proposal's location ignored half of its digest

A model review found that `proposal show DIGEST` used only the first 32 of 64 digits.

**Cause.** The nodes index proposals by the short digest, and nothing compared the rest.

**Fix.** The loaded proposal must have the full digest.

**Tests.** `location_is_compared_with_the_full_digest`.
