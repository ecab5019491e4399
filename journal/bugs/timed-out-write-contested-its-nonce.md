# A payment whose write timed out contested its nonce

**Found by** a model tester, as a regression of [the timeout of the history's writes](history-syncs-serialized-all-accounts.md).
A sync outlasted `--timeout`, so its payment was never sent. After the disk had recovered, the next payment still had to wait for a block.

**Cause.** The timeout releases the account's lock while the row's deletion is queued. Another call read the row as that of another process, and kept it in memory.

**Fix.** A read omits the unreported rows whose deletion has not ended, and so returns what it would return after the deletion.

**Test.** `test_timed_out_write_contests_no_nonce`.
