# A locked history file left a paid call unanswered at a stop

**Found by** a model tester, as a regression. Another process held the file's write lock during SIGTERM.

**Cause.** The response waited for SQLite's busy timeout of 5 s, and the server closes its connections after 4 s.

**Fix.** After a stop signal, a response waits at most 0.5 s for its write, which fits behind the 3 s of a transmission. The gateway then warns, as for any failed write.

**Cost.** The file can lack that hash.

Since [the mark follows the response](unsent-response-counted-as-reported.md), only a refusal waits for its write.

**Test.** `test_regular_stop_answers_a_payment_while_the_history_is_locked` fails if a payment's response waits for the file. It also requires a regular exit, and that the successor does not pay an equal call.
`test_regular_stop_answers_a_refusal_while_the_history_is_locked` fails without the bound on a refusal's wait. Both were checked against builds with those faults.
