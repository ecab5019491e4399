# A forked process kept the cluster file's lock

**Found by.** A model tester, with the released programs.

**How it showed.** `freeze key --timeout 2` had not ended after 30 s.

**Cause.** The lock was released only by closing the descriptor, of which the forked process had a copy. The wait for it had no limit.

**Fix.** The lock is released explicitly. A wait for it fails after 10 s, which also covers a paused holder.

**Test.** `releases_the_lock_although_a_forked_process_has_the_descriptor` and `gives_up_on_a_lock_that_is_never_released`.
