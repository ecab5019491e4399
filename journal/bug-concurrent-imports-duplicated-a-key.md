# Two concurrent imports gave one public key two names

**Found by** a model review. It was a documented limit. Two simultaneous `import run` commands both exited with 0.

**Cause.** Each listed the keys and then imported. The two names have different holders, so no node saw both.

**Fix.** A run reserves each public key with 3 of the holders of its hash, and lists again. A reservation ends with the import's keys. The later run thus meets
the reservation or the listed key. Only keys with valid dealings are reserved, so a wrong manifest does not block its correction.

**Cost.** A second listing, and one request per node for each 128 keys. A named key needs 3 more nodes to answer.

**Limit.** Reservations are in memory. If only 3 nodes have one and one of them restarts during the run, a simultaneous run can get 3 too.

**Test.** `concurrent_imports_give_no_public_key_two_names`.
