# The example co-signer exceeded its daily limit

**Found by.** A model tester, with the released programs.

**How it showed.** A transfer that was first approved 25 hours earlier was approved again without being counted. An approval with a distant expiry could be used a day later.

**Cause.** The ledger kept the time of the first approval, and nothing bounded the expiry.

**Fix.** A transfer counts from its last approval, and an expiry more than 300 s ahead is refused.

**Test.** `test_cosigner_counts_a_transfer_from_its_latest_approval` and `test_cosigner_refuses_a_distant_expiry`.
