# A failed export hid the gap of a copy without segments and index

**Found by** a model tester, as a regression of 1b8676b5. After a failed export into such a copy of an archive of 0.2.0-alpha.4, `backup verify` passed with 2 of 5 keys.

**Cause.** The export took an archive without segments for [one that was only begun](begun-archive-had-a-false-gap.md), and gave it an empty index. Both have the same files.

**Fix.** That rule and `has_initial_index` are removed. The begun archive has its false gap again, until a complete export.

**Test.** `failed_export_keeps_the_gap_of_a_copy_without_segments_and_index`.
