# Signing waited for a merge in a background job

**Found** by a model developer who read the merge for the late requests after concurrent replacements. It was shown in the simulator, and not isolated in a run of real nodes.

**Cause.** A peer's signing messages wait until its cluster state is merged (T3). The event loop merged at most 64 signatures, and two certificates of 48 voters exceed that, even if the node has both.
Each peer's copy then took two background jobs, one copy at a time, behind any repair or move and at a nice value of 10.

**Fix.** Known changes no longer count. A merge of up to 8 times the event loop's limit, from an approved key, is one job of signing priority with a queue of its own. The other copies then need no job.

**Cost.** A corrupt peer can keep one signing thread busy with such jobs. It could already do that to the event loop with smaller merges.

**Tests.** `known_changes_need_no_job` and `short_merge_overtakes_background_jobs` in `rules::long_merges` fail without it.
