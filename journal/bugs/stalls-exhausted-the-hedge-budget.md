# ECDSA batch items failed although a working pair of signers was untried

A model tester cut the links between two zones and sent a batch to the third. After two earlier fixes, up to 25 of 1,000 items still failed.

**Cause.** Signers that a batch keeps busy count as slow, not as unlinked. That budget has 32 tokens, and each hedge with another cut pair lost one.

**Fix.** An ECDSA request tries an untried pair without a token, once its latest attempt is later than the load explains. That adds at most 6 attempts, at least 100 ms apart.

**Cost.** A sudden overload gets such hedges until the first slow sessions have ended.

**Test.** `overload::every_stalled_batch_item_reaches_a_working_pair`.
