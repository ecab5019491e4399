# What a starting node waits for

**Problem.** Release 0.1.0 served after a merge with any 2 peers. In the simulator, 3 honest holders that had missed a
`key disable` restarted in a partition and still signed an hour later. Three restored backups signed with a destroyed key.

| Option | Result |
|---|---|
| A lease on the cluster state | Not built. A running node that is cut off would stop signing (P4), and a clock would decide safety. |
| All nodes of the cell | Not built. One dead node would keep every restarted node out. |
| A majority of the cell | Chosen. Two majorities intersect, so the node learns each change that a majority has stored, unless the common nodes are corrupt or restored. |

- **Several active layouts:** a majority of the node's cell in each, since it can hold shares in each.
- **No layout contains the node:** it still answers lookups. It takes the cell of the newest layout at its ID modulo the
  cell count, and dials that whole cell only while it merges.
- **No layout at all:** it waits. Such a state can be older than every key.
- **Merging peers count.** Otherwise no cluster could start. So a majority that is restored from backups forgets a change, and
  only the operators' file can supply it.

**Own repair.** The node pulls inventories and repairs, but answers no pull or query, so that no peer selects it as a helper.
Storing a repaired, settled version erases the lower ones. That is the one erasure that does not wait: V1 makes it safe under any
cluster state, and 3 serving helpers took part. Erasing a key that moved away or was destroyed does wait.

**Confirmation.** It is a record, so proposals and approvals work as for any change. It names the boot ID, so it does nothing for
a later process. It also names a state digest: otherwise, whoever relays the confirmation alone would start a node that lacks the
rest. The process must have had exactly that state, so `node confirm` delivers it first.

**Restores from before a retirement.** The majority rule does not fix these: all nodes agree on the newest state, but the shares
are with the holders of a retired layout, and the new holders truthfully say that they have none. `key_not_found` now also needs 3
absent or removed holders in each retired layout. They are asked only after all active layouts have denied the key, so no
request for an existing key pays for it. Listings still omit such keys until they have moved again.

**The report of a restrictive change** lists the named keys that have 3 holders among the nodes that lack it. A revocation
concerns all keys, and listing those needs a client credential that operators may not have, so it gives the nodes and a sampled fraction.
