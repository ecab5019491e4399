# A start replayed the checkpoint's link over an edited ledger

**Found by** a model tester, as a regression of [the link](interrupted-checkpoint-refused-a-complete-ledger.md). After a kill during a checkpoint, `sqlite3 ledger.sqlite VACUUM` left an intact ledger. The next start failed with "database disk image is malformed", and had corrupted the file.

**Cause.** The start matched the link by `is_complete` and the generation, which another program's write leaves unchanged. SQLite then replayed the old pages over the new layout.

**Fix.** The start first replays a copy of the link over a copy of the ledger. It restores the log only if the result has the same bytes as the ledger. Otherwise, and after any error, it refuses the unchanged ledger, as before the link existed, and the documented `UPDATE` applies.

**Why this is safe.** The real replay writes only bytes that the ledger already has, so it damages nothing. The condition only adds refusals, so no further ledger is accepted.

**Rejected.** `integrity_check` with the generation: a torn main file can pass both and lack amounts, because totals are updated within their pages.

**Cost.** Such a start needs the time and the space for one copy of the ledger, and a kill during it leaves a `.tmp` directory beside the ledger. A torn main file whose log was deleted is refused, although its link could complete it. Other starts copy nothing.

**Test.** `link_of_an_interrupted_checkpoint_is_not_replayed_over_a_changed_ledger`.
