# Model review: the second fixes of health and the reconciler

| Attempt | Result | Change |
|---|---|---|
| 2 holders report the status `unrecoverable` | It reached the client in a listing, and in a read that was forwarded to one of them. | It stands unless 3 holders refute it. |
| The runbook's destruction of lost keys | It rested on one node's list, which was not computed again after 30 days. | It takes the keys that 3 nodes report, both times. |
| A peer forwards requests for blocked keys | Their retries went first again, and 11 repairable keys starved. | No request raises the priority of a deferred task. |
| A withholding helper reconnects every 100 ms |  The same starvation, still after 240 s. | A blocked key's retry is deferred after a reconnection too. The repairs then take up to 75 s. |
| An unsettled refresh is replayed beside each supersession | Each version had an unbudgeted line until the request expired. | One line per refresh request and day. |
| 20 of 30 creation attempts fail, and every creation succeeds | `KeymendRequestsFailing` fired. | Creations page above 90%. |
| A planted start that waits for one node more than a majority | `check_nodes_serve` failed 21 of 719 seeds. | |

Requiring 3 reports of `unrecoverable` does not work: only the last 2 holders can list or serve a lost key. An unrefuted
report errs on the safe side, because the key then has fewer than 3 honest holders that answer in time. The entry node itself
can still report any status, since no certificate covers it.

The runbook's first intersection missed 5 of 44 keys just after a holder's restart, so it now waits for each node's recovery.

By reading only: a lifted layout can still be adopted, and refreshes are confirmed in between. A move that was prepared for
that layout then ranks above them, so refresh the keys again after such an adoption.
