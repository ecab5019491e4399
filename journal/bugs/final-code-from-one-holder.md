# One holder selected the code of a final error

A model tester found it. Two holders refused a request for a true reason, and a third, which had missed the client's enrolment,
with `unauthenticated`. The SDK returned `unauthenticated`.

**Cause.** The SDK counted final refusals without their codes, and returned the third. Listings did the same.

**Fix.** 3 nodes must give the same code. Holders that disagree are asked again, since gossip corrects the outdated one.

**Cost.** If no 3 ever agree, the call ends with its timeout.

**Tests.** `final_error_has_the_code_that_three_holders_gave` and `final_error_of_a_listing_is_one_that_three_nodes_gave`.
