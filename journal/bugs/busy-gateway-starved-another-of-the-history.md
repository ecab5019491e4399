# A busy gateway starved another that shared its history file

**Found by** a model tester. Beside a gateway with about 100 payments/s and syncs of 40 ms, a second one's payments took up to 5 s, and 2 of 57 failed with "database is locked". Nothing was paid twice.

**Cause.** The group commit takes SQLite's lock again at once. SQLite's default handler tries only about 60 times in its 5 s, so it can miss every gap.

**Fix.** The writer tries 5,000 times, 1 ms apart. In one run of the tester's script, none of 59 payments failed, and the slowest took 0.9 s.

**Limit.** This is no queue, so the wait still grows with the other gateway's sync time. A fair lock would need a second file, which was not tried. Separate `--history-file`s avoid the wait.

**Cost.** A waiting writer wakes up to 1,000 times per second.

**Test.** `test_busy_writer_of_the_history_fails_no_payment`. Its first version held the lock for exactly 100 ms, and passed without the fix.
