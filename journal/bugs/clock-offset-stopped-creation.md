# A clock offset of 15 s stopped the creation of unnamed keys

A model tester found it. Named keys could still be created.

**Cause.** A node reports `wrong_clock` from 10 s, and the SDKs placed no key on a node with any fault. In a small cluster that left no holders.

**Fix.** The SDKs avoid such a node only beyond 30 s, the margin that they add to each expiry.

**Test.** `node_can_deal_while_its_clock_is_within_the_tolerance_of_a_request`.
