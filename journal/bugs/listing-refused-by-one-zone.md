# A listing took a final error from 3 nodes of one zone

A model tester cut one of 3 zones off while a client was enrolled. 12 of 60 listings failed with "not enrolled", and every signature succeeded.

**Cause.** The SDK counted refusals without their zones. **Fix.** It counts at most 2 per zone, as it does for pages.

**Test.** `refusals_of_one_zone_do_not_end_a_listing`.
