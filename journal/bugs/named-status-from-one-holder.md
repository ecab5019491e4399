# A read by name could return the status of one holder

**Found by** a model tester, by reading. A test with mock nodes showed `enabled` for a disabled key.

**Cause.** If 3 signers of a certificate are fenced, the SDK asks the holders to vouch for the name. If they vouched for another key, or
disagreed with the first read about a loss, it returned the last holder's answer with that holder's status.

**Fix.** It reads the vouched key by its ID, through 3 nodes and within the same deadline.

**Test.** `last_vouching_holder_does_not_decide_the_status_of_a_named_key`.
