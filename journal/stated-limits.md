# Stated limits that a design might close

A model review of 0.2.0-alpha.4 listed 26 documented limits for which some design looked possible. A stated limit is no fix, so each has a verdict here.
**Limit** means that two runs look the same to a correct party, and a promise fixes its answer in the harmless one. **Feature** means that a fix needs a new protocol, record or setting.
[Other limits](limits-of-any-design.md) had such arguments before.

| # | Limit | Verdict | Argument |
|---|---|---|---|
| 1 | A confirmed key's catalog row spreads only 2 s later | Fixed | [The answer waits for the row](bugs/row-spread-after-the-answer.md). Its test now asserts the right result |
| 2 | A resumed memory snapshot repeats nonces and VOLEs | Feature | Each copy has the same memory, and hears only 2 corrupt signers, with which it must sign (P4). Fresh entropy for each request [still repeats the open sessions](bugs/stolen-and-resumed-memory.md#snapshots). Only deterministic nonces with proofs resist it, which are another signing protocol. `copy_of_a_process_repeats_pooled_nonces` stays |
| 3 | Stolen memory and recorded traffic defeat refreshes for 71 minutes | Fixed, up to a minute before and 4 after | [A refresh renews the secrets](bugs/tls-sessions-outlive-a-refresh.md) |
| 4 | A power loss during a stall of 3 audit volumes loses events | Fixed, with the exceptions in its file | [Every working log stores the event first](bugs/late-audit-log-was-bypassed.md). With none, P4 and the record exclude each other, and `audit.on_stall` chooses |
| 5 | A cell that restarts in a partition signs for a revoked client | Narrowed; known issue | [It waits for the voters, then raises an alarm](bugs/returning-cell-ignored-the-voters.md). An expected failure shows the rest |
| 6 | Retired operator keys approve their hosts at nodes that missed the rotation | Limit | Those nodes get the same bytes as in a run without a rotation, in which the operators replace a node while the others are down. That replacement must work without a quorum (T12). An expiry of operator sets is a feature, and only bounds the time |
| 7 | Three holders that are cut off sign after a revocation | Limit | They see the same as when the others are down, and must then sign (P4). A lease would break that promise |
| 8 | A restored or blank majority of a cell forgets a key or a refresh | Limit, or feature | [The majority sees a run in which the key never existed](key-catalog.md#the-limit). A restore marker does not help: a snapshot restore runs no keymend command, and its disk equals one after a power loss. A witness outside the cell is a feature, and a cluster with one cell has none. The 5 tests of "the limit of K3" stay |
| 9 | Backups from before a cell grew omit a key | Narrowed; known issue | [They wait for a peer's later state](bugs/simulator-restored-a-majority-of-an-earlier-cell.md). An expected failure shows the rest |
| 10 | An abandoned replacement can be posted, or spread by a corrupt node | Limit; one attempt failed | See below |
| 11 | An SDK takes a change that was superseded before its commit | Fixed | [It needs 3 nodes for an uncommitted change](bugs/sdk-took-a-superseded-change.md) |
| 12 | Nodes do not notice one public key under two names | Feature | The names have unrelated holders, perhaps in two cells, so no node sees both. It needs a stored reservation for each public key, or [fingerprints in the public cluster state](operator-library.md). The operator quorum approves both imports, and its commands compare them |
| 13 | Three corrupt nodes in 2 zones invent catalog rows | Beyond the threshold | Such nodes can be 3 holders of a key, and then have the key itself. Their rows equal those that 3 honest holders keep after 2 disks are lost, which must count (K4). Rows with certificates are a new format, and do not stop an attacker who has 5 incarnation keys |
| 14 | After a retirement, a corrupt holder and a forced or forked layout give one request two keys | Forced: fixed. Forked: limit | [The holders wait for drained ones behind a forced layout](bugs/forced-drain-yielded-a-second-key.md) |
| 15 | Another process overwrites the audit ring | Narrowed; known issue | [The node reads the ring back](bugs/overwritten-audit-ring-went-unnoticed.md) |
| 16 | All audit logs of a cell are restored to one instant | Feature | The query's input equals that of a query at that instant. Only a record outside the cell shows more |
| 17 | A restored co-signer ledger forgets amounts, and a thief can save up daily limits | Feature | The restored file equals the ledger at its backup, and the co-signer has no other store. It has no connection to a chain either, so a saved transaction looks like a broadcast one. Replication and a chain client are features |
| 18 | A client below its quota fills a volume in days | Feature | A cumulative budget for each client would stop only that client. Without it, a finite volume must stop or delete. Deleting by default loses records, and only the operator can name an archive. The forecast alerts first |
| 19 | One corrupt or dead holder blocks creation, refresh and move | Feature | A dealing with 4 holders is another protocol: V1 erases a version only once all 5 have the next, and with 4, two lost disks alone would lose the key (P7). Signing and repair continue, and a replacement ends the block |
| 20 | After a restore of a whole cell, a named key of a retired layout needs `key enable` | Limit | Its bytes equal [a foreign key that former holders attach](retired-names.md), and no current node has a row. The answer is an error, and the operators' record is the missing evidence |
| 21 | A torn page counts as damage until an operator erases it | Feature | [A destroyed page equals a misread one](bugs/torn-erasure-was-retained.md), whose erasure could lose a share. A list of free pages is a new file format with twice the syncs. The two tests assert the safe choice, and that no value is lost |
| 22 | `node reseal` leaves the old blocks readable | Fixed | [It overwrites them](bugs/reseal-left-the-old-files-readable.md) |
| 23 | A signed request can be replayed for 5 minutes | Limit | A replay has the bytes of the client's own retry, which must succeed after a lost answer. Any 3 of 5 holders sign, and two such sets can share only a corrupt one, so no stored set of IDs sees both uses. It signs only the message that the client has requested |
| 24 | The cluster state, status and metrics are public, and the catalog is unsealed | Feature | Released programs read those routes without a key: SDKs at their start, load balancers and Prometheus. Credentials for them, and a sealed catalog, are a new interface and format. None of them has a share |
| 25 | No published proof and no external audit | No bug in the code | It needs other people's work |
| 26 | The upgrade from 0.2.0-alpha.3 has no rollback, and a restore can undo one of its refreshes | Limit of old data | Later upgrades roll back (C4). Version numbers are in the signed record, so a conversion needs a new certificate of all 5 holders, which is a refresh: `key refresh --all` is that conversion. `backups_undo_a_refresh_of_an_earlier_release_until_the_next_refresh` stays |

## An abandoned replacement

**Before its expiry,** it has the bytes of an intended one. The proposal was to require a commit whenever a quorum is reachable. A node cannot know that: its own links say nothing about the
submitter's, and 2 corrupt voters can answer heartbeats and withhold their votes. The replacement that fences them would then wait for good.

**After its expiry,** only a corrupt node can spread it. The attempt: a node refuses an expired, uncommitted replacement from its peers, too.
`expired_replacement_spreads_from_the_only_node_that_has_it` then fails. There, the operators fence a stolen node while most nodes are down, and those return after the expiry.
They would trust the thief, and repair its shares. One peer must suffice, since a starting node's majority can have only one informed member (T3), and the new host can be down.
So the choice is between fencing a healthy node, which a further replacement undoes, and disclosing shares. The test keeps that choice.
