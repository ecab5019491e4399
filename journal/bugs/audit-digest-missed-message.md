# `audit query --digest` missed a signature that was requested as a message

**Found by** a model tester.

**Symptom.** A Taproot sighash was signed with `--message`. A query for that digest printed nothing and exited with 0.

**Cause.** The filter compared the kind of payload, although BIP-340 signs the same 32 bytes for both kinds.

**Fix.** It compares the bytes, in both directions. There is no cost.

**Test.** `payload_filter_compares_bytes_and_counts_only_matching_rows`.
