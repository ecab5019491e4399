# Open: what a model tester found after a361c476 and fe646d12

None has had an attempt or has a test. The causes are from reading.

| Trigger | Effect | Cause and idea |
|---|---|---|
| Payment A gets `outcome_unknown`, the gateway restarts, and a rate limit refuses A's fee increase | B takes the nonce, and A's late delivery replaces it | The earlier attempt is forgotten. Insert it as unknown before the increase |
| While A's send waits, one fee increase gets `outcome_unknown` and a second is refused. Then A is refused | The same | `insert_payment` keeps only the oldest replaced entry. Mark it as retransmitted when one between is dropped |
| The first export of 0.2.0-alpha.4 only starts the waiting period. This release then exports, with a frozen key or for one namespace | A lasting false gap; a regression | That archive has a log and no index. Mark new archives, and exempt unmarked ones without segments |
| `upgrade.yml` starts a stopped node with a wrong API port | Each rollback fails at its wait | `main.yml` starts the node without the record of an unfinished restart. Write it for every repair |

Not shown: the records of 3 restarts whose final waits have timed out may make `can-stop` refuse a later playbook.
