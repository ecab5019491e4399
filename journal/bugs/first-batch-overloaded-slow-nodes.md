# The first batch of a bulk creation overloaded slow nodes

**Found** by a model developer who ran [the demo on a starved core](../restored-checks.md#tests-on-a-loaded-machine). It failed in its key creation, after about 32 s without a key.

**Wrong guess.** That [the bound of 4 timeouts](creations-left-unknown-keys.md) had caused this. 0.2.0-alpha.4 lacks it, and fails too, only later.

**Cause.** The window never fell below one batch, which is 448 keys with 7 nodes. Those nodes created about 6 keys/s in small batches, and returned none of such a batch within 30 s.
Its dealings share the CPU, and their jobs have a low priority (R9). That they then time out and are repeated is inferred.

**Fix.** The first batch has 32 keys. While only one batch is in flight, the next has as many keys as would take half of the timeout, at least 32. The window opens only once whole batches fit.
The timers now use the runtime's clock, so that a test with a paused clock sees them.

| Demo with 7 nodes | Keys | Build | Passed |
|---|---|---|---|
| On 2 cores with 4 busy loops | 2,000 | Before the fix, release | 1 of 1 |
| 5 at once on one core | 2,000 | 0.2.0-alpha.4, release | 0 of 5, after 153 to 155 s |
| The same | 2,000 | Before the fix, release | 0 of 5, after 34 s |
| The same, with `--rate 2` | 800 | Before the fix, release | 0 of 5 |
| The same, with `--rate 2` | 800 | With the fix, test profile | 5 of 5; the keys took 73 s |

Compilers used the same cores during all runs.

**Cost.** One more round of creations, and more where a creation takes over a thirty-second of the timeout. On 4 busy cores, in 3 alternating runs, 100 keys took 222 to 316 ms instead of 211 to 227 ms,
and 5,000 keys 6.1 to 8.1 s instead of 5.6 to 7.1 s.

**Limit.** Nodes that finish none of 32 keys within 4 timeouts still fail the command.

**Test.** `bulk_creation_finishes_on_holders_that_are_too_slow_for_a_whole_batch`.
