# An archive that 0.2.0-alpha.4 had only begun kept a false gap

**Found by** a model tester. That release's first export only starts the waiting period, and writes no index. After a later export with a frozen key, or of one namespace, `backup verify` failed.

**Cause.** Such an archive looks like a copy that has lost its index.

**Open.** A fix gave an index to an archive of that release without segments. It [hid a real gap](export-hid-the-gap-of-an-empty-copy.md), which is worse, and was undone. A complete export ends the false gap.

**Test.** `archive_that_the_previous_release_only_began_has_no_gap` is expected to fail.
