# Wrong clocks shortened the waiting period of a recovery set

**Found by** a model review. It was a documented limit.

**Cause.** A node signed the wall-clock start of its wait, and later subtracted that from its wall clock. A clock that was slow then, or is fast now, ended the wait at once.

**Fix.** A timestamp states how long the node has waited, by its monotonic clock. A node adopts the longest time that it or a majority has signed, and never
a sum, so by induction no honest node's time exceeds the real one. The duration is encoded against a fixed reference, so the archive's format is unchanged.
Timestamps of 0.2.0-alpha.2 keep their meaning, or every upgrade would stop exports for 72 hours. No node signs those any more.
An export exchanges timestamps twice if the nodes differ, so that a restarted node catches up in one run.

**Cost.** If a majority of a cell restarts during the wait, or before the first export after it, the time since the last `backup export` is lost.

**Tests.** `wrong_clocks_do_not_shorten_the_wait`, `wall_clock_timestamp_of_the_previous_release_still_ends_the_wait`.
