# `max_repair_rate` did not apply to blocked keys (R9)

A model tester stopped 2 helpers during a rebuild that was limited to 100 keys per second. When they returned, the node repaired 2,383 keys in one second. Only a `pending` key paid for its round.

Now the round of every unrecovered key pays when it starts, and gets the unit back if it repairs nothing, so lost keys do not use up the rate. Paying only at the start of a repair
would let a whole window of queries begin at once.

**Cost.** Under a rate limit, the retry of a blocked key waits behind the pending ones.

Test: `recovery::repair_rate_applies_to_keys_that_were_blocked`.
