# A growing queue at two holders hid that a five-holder attempt was late

**Found by** `isolation::serves_other_keys_beside_an_overloaded_one`, after other changes had shifted its random keys. One request took 330 ms, although its key had 3 idle holders.
With 24 other seeds, the slowest request exceeded 300 ms in 1 at a082da2f, and in 4 after this round's changes. So the bug is older, and the test had passed by its seed.

**Cause.** An attempt is late against its signers' usual response times, which include the job delay that they report. Another key's load made that delay grow at two holders.
At an age of 302 ms the attempt counted as 42 ms late, so no hedge was due.

**Fix.** For five holders, at most a sixth of the latency target beyond the round trip counts as usual. The hedge still waits if the other plan is congested too. The test is unchanged.

| Option | Slowest request in 24 seeds, ms | Seeds over 300 ms |
|---|---|---|
| None | 378 | 4 |
| Ignore the delay of recent sessions if a signer is late (first guess) | 317 | 1 |
| The same, only if the hedge's signers are prompt | 367 | 3 |
| At most a sixth of the target is usual (chosen) | 218 | 0 |
| At most a twelfth, which hedges earlier | 188 | 0 |
