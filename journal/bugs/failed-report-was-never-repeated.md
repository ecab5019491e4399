# The failed write of a report was never repeated

**Found by** a model tester.

**Symptom.** Another gateway held the history file's lock for 7 s while this one answered a payment. After a regular restart 15 s later, an equal withdrawal got `nonce_used` with that payment's hash. Nothing was paid twice.

**Cause.** The write of `is_reported` failed after 5 s, and only warned.

**Fix.** It is repeated each second until it succeeds. Each attempt reads the current history, so it overtakes no later write. New payments fail while the file does, so they add no waiting reports. Each repetition of an accepted call still adds one.

**Cost.** While the file is still unwritable, a stop waits its full 2 s for the reports. A report that always fails also fails each group commit that it joins.

**Test.** `test_failed_write_of_a_report_refuses_no_equal_withdrawal`.
