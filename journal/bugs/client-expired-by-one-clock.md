# One wrong clock made a client's expiry final

Model testers set one node's clock ahead of a client's expiry. That node answered the final `unauthenticated`, and the others still signed.

**Cause.** The expiry of a request was compared with the peers' clocks, but that of a client was not.

**Fix.** Both are final only if most peers' clocks agree. Otherwise the node still refuses, with `unavailable`.

**Test.** `client_that_only_one_clock_shows_as_expired_gets_no_final_error`.
