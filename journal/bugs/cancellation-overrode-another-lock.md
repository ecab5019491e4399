# `key enable` overrode the lock of another key's change

A model tester paused `key destroy` of one key for a second, and enabled another. Both succeeded, and the log forked.

**Cause.** A cancellation overrode any failing lock, and every locked destruction fails for another command.

**Fix.** It overrides only a lock that destroys one of its own keys. Any other failing lock needs `cluster override-lock` first.

**Tests.** `cancellation_overrides_no_lock_of_another_key`.
