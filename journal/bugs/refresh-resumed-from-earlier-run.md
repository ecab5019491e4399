# A resumed refresh counted an earlier run's keys

Two model testers found it. After a theft, `key refresh --held-by 3` was interrupted during its listing. `--resume` then skipped the keys that a run before the theft
had finished, and exited with 0, so the stolen shares stayed valid.

**Cause.** The progress file was emptied only after the listing, and did not say which run had written it.

**Fix.** A new run empties and syncs the file before it does anything else. Each run's keys follow a line with a digest of the cluster ID, the selection and all current
incarnations, and a resumption counts only keys below its own digest. So neither another selection nor a run before the stolen node's replacement counts.
Refusing such a file was the other option; refreshing again is always safe and needs no decision.

**Cost.** A resumption after any node's replacement or addition, or from an earlier release's file, refreshes all keys again.

Test: `keys::refresh_progress::resumed_refresh_skips_no_key_of_another_run`.
