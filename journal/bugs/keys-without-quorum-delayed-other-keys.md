# Keys without a quorum delayed the other keys of a throttled client

**Found by** a model tester with the Python SDK, before the [limit on open calls](../client-admission.md) was released. Of 9 nodes, 3 were killed. The client was stopped for 20 ms of each 40,
as under a CPU quota, and sent 600 calls/s to keys without a quorum and 300/s to the others. A third of the latter took up to 5 s.

**Cause.** Each unanswerable call held one of the 128 slots for 300 ms, so only 427 of them could start per second. The other calls queued with the excess, for up to half of their timeout.

**Fix.** A call takes no slot if the client knows that fewer than 3 holders of its key are reachable. The tester's script, one run each on a busy machine:

| Calls for keys with a quorum | p90, s | Maximum, s | Over 0.3 s, of about 2,400 |
|---|---|---|---|
| Before | 4.68 | 5.16 | 847 |
| After | 0.08 | 0.31 | 5 |
| 6f5ce54e, which has no limit | 0.04 | 0.10 | 0 |

**Cost.** One more selection of holders per call, not measured. Calls for such keys are unlimited, as all were before the limit.

**Still open.** The calls of a key whose holders answer the client but cannot sign still take slots. Freeing a slot after the first failed attempt would not cover them, because a coordinator can keep that attempt open until the timeout.

**Tests.** `keys_with_unreachable_holders_delay_no_other_key_during_a_lag`: without the fix, 249 of 600 calls are late. `stalled_keys_with_reachable_holders_delay_no_other_key_during_a_lag` is expected to fail.

`sustained_lack_of_cpu_time_fails_no_call_that_fits_into_its_timeout` also passed without the limit. Its timeout is now 4.2 s instead of 6, and it needs 800 timely calls: there are 1,488 with the limit, and 240 without.

**Since then,** the limit [has been removed](call-limit-collapsed-the-throughput.md). Both tests of other keys pass, and that of the sustained lack is expected to fail. `sustained_lack_of_cpu_time_refuses_no_call` has its earlier timeout of 6 s.
