# An incomplete archive passed its drill, its status and its restore

**Found by** a model tester.

**How it showed.** A copy without one of 2 segments passed `backup verify`, which overwrote the receipt that named the segment. Its restore ended with
"10 of 10 keys signed", for 20 keys. A copy with the previous `cluster.json` passed `backup status`, and its restore skipped 10 keys with a warning and exit 0.

**Cause.** The directory listing defined the archive. `status` never opened `cluster.json`, and the restore discarded the count of damaged segments.

**Fix.** Every command uses one reader, which verifies each certificate and returns the *gaps*. An export writes `index.json`, with the key IDs of each segment,
so a lost segment is harmless exactly when its keys are elsewhere or destroyed. For older archives the receipts name the segments, and a drill keeps its earlier
entries. A plan stores its gaps, so every `restore run` repeats them with exit 4; refusing the plan would also withhold the keys that remain. `status` also
compares the archive's restrictions and cluster ID with the nodes'. Exports lock the directory, since they now update a shared file.

A first index had only the segments' names. Then the documented repair of a damaged segment, to export again and delete it, would have failed for good.
A segment that only a receipt names has unknown keys. A complete export by an unrestricted client warns of it once, and accepts its loss.

**Cost.** `export`, `status` and `verify` check 5 signatures per archived key. The index has about 90 bytes per key. Plans have a trailer; those of 0.2.0-alpha.2 still load.

**Tests.** `every_command_fails_for_an_incomplete_archive`, `plans_of_format_3_can_be_finished`.
