# `node reseal` left the old files' blocks readable, and ignored two write errors

**Found by** a model review, and a model tester who failed each system call.

**Symptom.** A leaked old key opened the freed blocks of `shares` and `identity`. Twice the command exited with 0 despite `EIO` in block 0 of the new share file.

**Cause.** The copies were renamed over the old files. A running node tolerates a failed write of block 0, and the copy used the same code, so it could record too short a length.

**Fix.** Hard links keep the old files until the copies are installed, and they are then overwritten ([argument](../reseal.md), step 7). A failed write of block 0 refuses the reseal.

**Wrong guess.** The first device model let a file leave the subdirectory without reaching the data directory, and so lost the shares. No design survives a rename that is not atomic.

**Regressions.** [An error of the overwrite prevented a start, and a rollback kept the links](reseal-erasure-prevented-a-start.md).

**Cost.** One more write of each file's length. The file system must have hard links.

**Tests.** `one_key_opens_all_content_after_a_power_loss_at_any_sync` and `backup_of_hard_links_is_not_overwritten`. `one_key_opens_all_content_after_a_kill_or_an_error_at_any_step` now requires a failure for each error.
