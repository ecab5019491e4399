# A regular stop lost the mark of a returned hash

**Found by** a model tester, as a regression of [the late mark of a reported hash](unsent-response-counted-as-reported.md).
After 2 of 100 stops during a send, the next equal withdrawal got `nonce_used` for a hash that the caller had.

**Cause.** Nothing awaited the task that writes the mark, and the runtime's drop discarded it.

**Fix.** After the server has ended, the gateway waits up to 2 s for those tasks, and warns if they have not ended.

**Test.** `test_regular_stop_stores_the_report_of_its_last_response`. The loss is a race, so its 30 stops can miss it; it failed in its one run without the fix.
