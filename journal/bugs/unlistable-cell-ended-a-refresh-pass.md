# One unlistable cell ended a pass of the refresh schedule

**Found by** a model tester, by reading. While 3 nodes of a cell were down, the keys of all later cells aged past `--max-age`.

**Cause.** The first failed page ended the listing.

**Fix.** After a retryable failure the pass skips the rest of that cell, and still reports itself as incomplete. It takes up to 3 more timeouts for each such cell.

**Test.** `pass_refreshes_the_cells_after_one_that_cannot_be_listed`.
