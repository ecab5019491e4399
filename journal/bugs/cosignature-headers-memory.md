# One anonymous request of 0.7 MB allocated 125 MB

A model tester sent 4,096 items with 20 co-signature headers.

**Cause.** The limit of 16 applied to each header, and the whole list was copied into every item.

**Fix.** The headers are parsed as one list. The copies count toward a verified request's reservation.

**Test.** `limits_the_cosignatures_of_all_headers_together`.
