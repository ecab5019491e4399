# An archive that 0.2.0-alpha.4 had only begun kept a false gap

**Found by** a model tester. That release's first export only starts the waiting period, and writes no index. After a later export with a frozen key, or of one namespace, `backup verify` failed.

**Cause.** Such an archive looks like a copy that has lost its index.

**Fix.** `archive.json` now says that the archive has had an index from its start. An export gives an index to an archive without that mark and without a segment.

**Cost.** An archive of 0.2.0-alpha.4 that has lost its index and every segment is taken for an empty one by the next export. A complete export did that before.

**Test.** `archive_that_the_previous_release_only_began_has_no_gap`.
