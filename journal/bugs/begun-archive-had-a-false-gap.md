# An archive that 0.2.0-alpha.4 had only begun kept a false gap

**Found by** a model tester. That release's first export only starts the waiting period, and writes no index. After a later export with a frozen key, or of one namespace, `backup verify` failed.

**Cause.** Such an archive looks like a copy that has lost its index.

**Open.** A fix gave an index to an archive of that release without segments. It [hid a real gap](export-hid-the-gap-of-an-empty-copy.md), which is worse, and was undone. A complete export ends the false gap.

**No rule can tell the two apart.** Take an archive of that release after a complete export, and one whose export was killed just after it had saved its timestamps.
Remove the index and the segments of the first: the files are the same. Now let the exported keys lose all their disks, together with the catalog, in the first history, and never exist in the second.
The cluster then answers alike too, but only the first copy has lost keys. The timestamps do not separate an export within the waiting period either: they hold its start, not the time of the export.
The report is therefore "unknown", which is true, and which a complete export or a new directory ends.

**Test.** `archive_that_the_previous_release_only_began_has_no_gap` is expected to fail.
