# An archive without its index and a segment verified

**Found by** a model tester (`backup/14`). `backup verify` and every step of a restore exited with 0, and 5 of 10 keys arrived.

**Cause.** A missing `index.json` was read as an empty one, for the sake of the archives of 0.2.0-alpha.2.

**Fix.** It is a gap if the archive's `cluster.json` has a log, which only releases that also write an index produce. The next complete export writes it again.

**The first fix was incomplete.** A second model tester cleared the gap with an export that failed for every key, because each export saved an index. A third tester cleared it with a client of one namespace,
and got a false gap after an interrupted first export. An archive now gets an empty index when it is created. One that lacks it gets a new one only from an export without a failure,
by a client that may export every namespace of the recovery set.

**Rejected.** A marker in `archive.json`, as the tester proposed, would have left every archive of 0.2.0-alpha.4 unprotected.

**What remains.** An archive whose last export was by 0.2.0-alpha.3 has an index and no log. Without the index it cannot be told from one of 0.2.0-alpha.2, until its next export.
An archive of 0.2.0-alpha.2 into which a newer cluster file is copied reports the gap, which is true: its completeness is unknown.

Tests: `backup::only_an_incomplete_copy_lacks_the_index`, `backup::archive_without_its_index_is_incomplete_until_the_next_export`.
