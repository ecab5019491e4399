# A `complete` node listed keys as `pending` (R6, R8)

**Found by** a model tester, after a restart while 2 holders of those keys were down.

**Cause.** `pending` also stood for a key without any work, whose holders had not been heard. Such a key cannot be `recovered`, which needs 3 other holders, and the recovery must end with 2 nodes down.

**Fix.** It has its own state, `uncompared`. Neither rule changes, and `--unrecovered` still lists the key. Earlier clients read the state as `unknown`.

Test: `recovery::stored_key_is_pending_until_three_other_holders_are_heard`.

**Second reader** (model review): accepted. `uncompared` replaces only the `pending` of a key without a task, and nothing counts it as `recovered`.
