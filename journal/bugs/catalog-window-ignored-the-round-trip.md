# From a round trip of 250 ms, a replacement copied 35 catalog rows per second

**Found by** a model tester. With 6,000 keys and a round trip of 280 ms, a replacement's shares took 6 s and its catalog 172 s. `cluster status --wait` failed meanwhile.

**Cause.** `RowWindow` took each step of 250 ms as a sign of a queue, so it stayed at one step of 32 rows.

**Fix.** The threshold is 250 ms above the median round trip of the peers that answered. With the maximum, one corrupt peer could have disabled the window.

**Test.** `copy_over_a_round_trip_of_280_ms_has_concurrent_steps`.
