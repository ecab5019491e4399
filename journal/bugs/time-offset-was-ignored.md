# `audit query` ignored the offset of a time with a fraction

**Found by** a model tester. `--since 2027-01-09T11:25:06.551+02:00` was read as UTC, so the query printed 0 of 5 signatures and exited with 0.

**Cause.** `humantime` ends a fraction at a plus sign, and ignores the rest.

**Fix.** The `time` crate parses `--since` and `--until`, the only times on the command line, and applies the offset. There is no cost.

**Test.** `time_applies_its_offset_and_refuses_any_other_suffix`.
