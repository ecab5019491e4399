# A bulk creation took latency for a lack of CPU time

**Found by** a model review of [the size limit](first-batch-overloaded-slow-nodes.md), and then by a model tester. Each sync of 1 of 7 nodes took 700 ms.
`key create --count 1000` had 530 and 610 keys after 90 s, and 0.2.0-alpha.4 finished in 46 s. Any batch took about 5 s there, plus 40 ms for each key.

**Cause.** The limit assumed that a duration is proportional to the keys. If one key took half of the timeout, it stayed at 32.
By reading, the small remainder of a split batch also misled both controls: its duration opened the window, or reset the limit to 32.

**Fix.** The first batch has 16 keys, and a later one may take half of the timeout plus twice as long as the fastest one. If that duration was CPU time instead of latency, a batch has at most 32 keys more than before.
A remainder joins the next batch. A batch within its time lowers no limit, and only one of over half the full size moves the window.

| Rule, on busy cores | The tester's 1,000 keys |
|---|---|
| Double the size while a batch takes at most 1.5 times as long as the fastest | 448 after 90 s |
| That, and add the fastest duration once | 814 and 819 after 90 s |
| The fix | All, in 57 and 85 s |

Five demos with 800 keys on one core, which the size limit was built for, all passed again.

**Cost.** 17 to 32 keys take two rounds. The first rounds keep such a run slower than with 0.2.0-alpha.4, whose first batch had 448 keys.

**Tests.** `bulk_creation_does_not_take_latency_for_a_lack_of_cpu_time`, which took 13 rounds for 400 keys, and `remainder_joins_the_next_batch_of_its_scheme_and_cell`.
`bulk_creation_finishes_on_holders_that_are_too_slow_for_a_whole_batch` checks the other direction.
