# A torn sector erased the ledger's last synced commit

**Found by** a model tester, who zeroed the write-ahead log from the first sector that an unfinished commit had modified. The co-signer signed 200 ether under a limit of 100.

**Cause.** SQLite assumes by default that a write damages no neighboring bytes. A frame has 4,120 bytes, so nearly every commit rewrote the sector with the end of the previous one.

**Fix.** The ledger is opened with `psow=0`, which repeats a commit's last frame up to the next sector. That costs one or two frames for each commit.

**Test.** `test_torn_sector_of_the_next_commit_erases_no_amount`.
