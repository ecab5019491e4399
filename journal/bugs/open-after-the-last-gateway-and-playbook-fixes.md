# Open: what a model tester found after a361c476 and fe646d12

Two [orders of the gateway](nonce-of-a-sent-transaction-was-reused.md) are fixed, and the fix of [an archive's gap](begun-archive-had-a-false-gap.md) was undone. This one has had no attempt and has no test. The cause is from reading.

| Trigger | Effect | Cause and idea |
|---|---|---|
| `upgrade.yml` starts a stopped node with a wrong API port | Each rollback fails at its wait | `main.yml` starts the node without the record of an unfinished restart. Write it for every repair |

Not shown: the records of 3 restarts whose final waits have timed out may make `can-stop` refuse a later playbook.
