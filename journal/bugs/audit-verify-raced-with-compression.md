# `audit verify` reported a gap in the log of a running node

**Found by** a model tester.

**Symptom.** One of 200 verifications of an intact log exited with 1.

**Cause.** A listing in hash order can miss both names of a file that is compressed meanwhile.

**Fix.** Readers take the newest file from one listing, and the files up to it from two further ones. A file is compressed only once, so one of those has it.

**Tests.** `file_that_one_listing_misses_causes_no_gap`.
