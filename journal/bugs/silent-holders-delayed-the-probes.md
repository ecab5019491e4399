# Keys with a silent holder delayed the probes of refused keys

**Found by** a model review of [the previous fix](probes-of-refused-keys-stalled.md).

**Cause.** The cursor took 256 suspended keys per tick, and then skipped those that wait for a silent holder. One refused key among N suspended ones was retried every N/256 ticks.

**Fix.** The cursor runs over an index of the refused keys. Filtering before the limit was rejected, because each tick could then visit all suspended keys.

**Cost.** One more key ID in memory per refused key.

**Test.** `refused_keys_are_probed_in_time_among_keys_with_a_silent_holder`. Without the fix, it retries 12 of 49 keys in 16 s.
