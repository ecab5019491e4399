# With a node down, a restore did not name the keys that its plan omitted

**Found by** a model tester, for 29 of 100 keys. The commands exited with 4, but gave other causes.

**Cause.** The keys were part of one error message, which any other error replaced.

**Fix.** Each is a warning, which the proposal and every run print.

**Test.** `other_errors_do_not_hide_the_keys_that_a_plan_omits`.
