# A lost key became `recovered` with an old version

Seed 161003498 with stand-in arithmetic violated K4. All 5 holders of a key were restored. One reported `unrecoverable`, and 20 s later `recovered`, with a version below its own row.

**Cause.** A task that finds a key unrecoverable stores the row of the highest settled record that it has seen. That did not give the row to the task. The scan had already run,
and a pass reports only the rows that differ from the peers'. When the last copy of that record was gone, the task saw only the old version, and closed.

**Fix.** The node passes such a row to `check_row`, like any other that it stores.

**Why that is safe.** The row has a verified settle certificate, and the scan after a restart would give the same row to the same task. A row only keeps a task open; it installs, erases and releases nothing.

**Test.** `catalog::key_stays_lost_after_the_last_record_of_its_newest_version_is_gone` failed before the fix, with `recovered`.
