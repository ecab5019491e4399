# Two concurrent imports gave one public key two names

**Found by** a model review. It was a documented limit. Two simultaneous `import run` commands both exited with 0.

**Cause.** Each listed the keys and then imported. The two names have different holders, so no node saw both.

**Fix.** A run reserves each public key with 3 of the holders of its hash, and lists again. A reservation ends with the import's keys. The later run thus meets
the reservation or the listed key. Only keys with valid dealings are reserved, so a wrong manifest does not block its correction.

**Cost.** A second listing, and one request per node for each 128 keys. A named key needs 3 more nodes to answer.

**Limit.** Reservations are in memory. If only 3 nodes have one and one of them restarts during the run, a simultaneous run can get 3 too.
The expected failure is `reservation_of_a_public_key_survives_a_restart`. The nodes also do not require a reservation, so a client that bypasses the command can use two approvals
of one public key (`public_key_is_imported_under_one_name`). These fixes were considered, and none was built:

| Fix | Objection |
|---|---|
| The approval lists the hashes of its public keys | The cluster state grows with every imported key, and a manifest with a wrong name blocks its correction |
| A restarted node grants no reservation for one lease time | Every restart stops imports, and the bypass remains |
| The holders of the hash store a record, and vote on each named import | That record needs repair, moves and erasure like a share, which is a second kind of key entry |

**Test.** `concurrent_imports_give_no_public_key_two_names`.
