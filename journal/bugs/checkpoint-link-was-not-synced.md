# The second link of the ledger's log was not synced

**Found by** a model tester, with the sync hook. After a power loss in a checkpoint and a read by `sqlite3`, the co-signer refused an intact ledger. On ext4 the link survived.

**Cause.** Nothing synced the directory after the link's creation, so the power loss could drop the link from which a start restores the log.

**Fix.** The checkpoint syncs the directory before its commit. As with the link itself, a failure is ignored.

**Cost.** One more sync for each checkpoint, that is for 1,000 pages of the log.

**Test.** `test_checkpoint_syncs_the_second_link_of_the_log` failed without the fix. The tester's script then passed, with 59 power losses and 13 such reads.
