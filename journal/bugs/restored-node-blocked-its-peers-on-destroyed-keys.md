# One restored node left itself and its peers `blocked` on destroyed keys

**Found by** a model tester, at 144918aa. One backup preceded a retired layout and a destruction. The other former holders stayed `blocked` without end, so `node approve`, `can-stop` and `layout retire` failed.
The restored node recovered only after a whole waiting period.

**Cause.** A holder answers a query about an erased key with its certificate, and a task ends only if its node takes that. Two kinds of node did not:

| Node | Why | Fix |
|---|---|---|
| A former holder without an entry, to which the restored node listed the key | It has no part in the erasure | It closes the task of a destroyed key that it neither stores nor should hold |
| The restored node | The signers never held its version, so it [first counted the period](successor-counted-the-period-for-holders.md) | If that version's layout is retired and no active one has its holders, the certificate suspends the share at once. Only the erasure waits for the count |

After a further layout change, the signers are unknown to the restored node too. It now trusts them once 3 holders in each active layout have sent it a certificate.

**Argument (T7).**

- *No earlier erasure.* A share is erased only if the destruction is final for this node, and it or 3 holders of its version have counted the period. `awaits_own_count` checks the second part at the write, also after a restart and for damaged records.
  It applies to every version of a retired layout, and a retirement is permanent. No write can change a suspended entry, and none is open when the certificate is taken.
- *Unknown signers.* With its own count, the node erases under the conditions of its own vote. With 3 holders of its version, the signers are known.
- *Suspension.* It ends the repair of a key, not its shares, and a cancellation ends it. Three holders in the layout that has the key include an honest one, which took the certificate under the earlier rules.
  The newest layout alone would not do: its holders can lack the key, and then take any certificate.
- *The closed task.* That node has no share, and no active layout needs one there.

**Cost.** If a node restarts between a certificate and its erasure, and holds a version of a retired layout that the signers did not hold, it erases only after its own count.

**Tests.** `restored_node_leaves_no_former_holder_blocked_on_a_destroyed_key` and `restored_node_recovers_before_its_own_waiting_period_ends`. Both failed before the fix.
