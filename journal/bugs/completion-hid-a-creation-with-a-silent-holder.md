# A peer's completion hid a creation with a silent holder (R8)

**Found by** seed 1000171055744 with stand-in arithmetic: "R8: node_id 3 reports a complete recovery, and has not discovered key_id d9d86b...". It is a product bug, and the check is right.

**Cause.** Node 1 settled an import at 2.56 s. Its certificate was delayed, and its links were cut. Nodes 2 and 3 lost their disks, so only nodes 4 and 6 listed the key to node 2, as committed.
`lacks_listed_creation` counted a creation with fewer than 3 listings [for only 2 rounds](completion-hid-a-new-key.md), although the silent holder can have the third share. So node 2 claimed completion.

Node 3 was replaced again, and received the inventory of node 2 before the last pages of nodes 4 and 6. Holders 1, 4 and 6 were unsynchronized, but only 2 of them were responsive,
and the fourth holder claimed completion. So `is_recovery_complete` held from 4.53 s. Those pages were then delayed by 2.29 s.
At 5.39 s nodes 4 and 6 stored the certificate, and the client got its answer. The key had 3 settled shares, and node 3 had no task for it.

**Effect before the fix.** The status says `complete` while a repairable share is missing. The key's own state is `uncompared`, which is correct, and `unheard_peers` names the 3 holders.
The key has 3 shares, so an operator who trusts the status and discards a further holder's disk can lose it.
The wrong status lasts until the node learns of the key, or the fourth holder withdraws its claim: 0.78 s in the directed test. If no such message arrives, it lasts as long as that network fault.

**Age.** The condition dates from 580fc207, which precedes 0e4e7509. The directed test fails in the same way on 0e4e7509.

**Fix.** `lacks_listed_creation` counts a listed creation as long as a silent holder blocks it (`get_deciding_holder`).

**Argument.** The new disjunct only withholds a claim of completion, which a peer needs only beside 3 unsynchronized holders. The node's own `is_recovery_complete` does not read it. Refuted listings and abandoned creations still do not count.

**Cost.** The claim stays withheld until that holder answers or is replaced. A node that has not completed before also stays in its earlier `RecoveryPhase` for that time, which affects the pacing of its pulls and repairs. This was not measured.

**Test.** `completion::recovery_is_incomplete_while_a_silent_coordinator_can_settle_a_creation`. The `rules` tests pass, and so do the stand-in seeds 1000171050000..1000171056000, which left 5 rare states unreached.

A second model reader accepted the argument, after reading each use of `has_completed`. Of 200,000 new seeds, one fails, for [another bug](restored-stranded-move-stays-blocked.md), and does so without this fix too.
