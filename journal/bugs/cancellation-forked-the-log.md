# A cancellation forked the log, or was refused beside another lock

**Found by** model testers. `key enable` during a paused `key destroy` of that key forked the log. Beside any other failing lock it was refused, and a committed destruction then erased its key.

**Cause.** An enabling needs a commit, so it could only override the lock or wait. A locked entry can be certified already, and its override is then a fork.

**Fix.** At a failing lock, `key enable` first submits a disabling of its scheduled keys. That needs no commit, and outranks the destruction. A lock whose destructions are all outranked by disablings
passes its checks, so the command finishes that entry and commits the enabling after it. A concurrent restriction of the keys still outdates the enabling.

**Argument.** The command that finishes the lock has the disabling in its state, and delivers the two in one upload, which a node applies as a whole. A holder erases only once all holders have its exact state.
The paused command can still deliver its entry first, as before.

**Cost.** One more change, and more prompts. Beside another failing lock the key is safe, but signs only after `cluster override-lock`: a commit cannot pass that lock without the risk of a fork.
A lock that also destroys a key which is not cancelled is still overridden, and so is each lock that a proposal of a cancellation names.

**Failed first.** Numbering the enabling from the old state plus the disabling. The disabling ties with the destruction, so the finished entry changes the next number (T13).

**Tests.** `cancellation_during_a_paused_destruction_keeps_one_log` was the expected failure. `failing_lock_of_another_key_holds_back_no_cancellation` is new.
