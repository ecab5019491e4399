# One cut link made `refresh schedule` miss `--max-age`

**Found by** a model tester (`operators/10`). The schedule refreshed 8 keys/s instead of 100.

**Cause.** The check of a key's holders requested their reports, but did not wait for them, and a report lasts 1 s. So once 8 batches had waited for their timeout, the next 8 started without any report, and waited too.

**Fix.** The check waits for the reports, and decides on those.

**Rejected.** More batches in flight would hide the stall, but also remove the backpressure on a slow cluster.

**Cost.** A batch waits for one status request about once per second, and for at most 1 s.

**Test.** The end of `creates_keys_while_two_data_volumes_are_full`.
