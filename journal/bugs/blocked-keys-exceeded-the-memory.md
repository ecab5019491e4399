# A zone's outage during a rebuild doubled the replacement's memory

A model tester stopped a zone of 6 nodes while one of the others rebuilt 350,000 shares. The replacement reached 1.2 GB with 210,000 `blocked` keys, aborted repeatedly under a limit of 1 GiB, and used a core for queries.

**Cause.** Each blocked key kept its task, with views, listings and records in several B-trees: 4.7 KB. It also queried its holders every 2 s.

**Fix.** A key whose rounds have shown one settled version, and that only waits for silent cell peers, is suspended. It keeps that version's ID, the namespace, the reason and which holders have shown it, and has no timer.
A scan resumes the keys of a returning holder, one window at a time. If many lack an entry, another pass over the ranges comes first.

| 420,000 keys on 6 nodes, which share 4 cores of a busy machine; one run each | Before | After |
|---|---|---|
| Peak memory during the outage | 1,209 MB | 374 MB |
| From the zone's restart to a complete recovery | 60 s, by the tester | 9 s |
| Memory afterwards; the sizing rule gives 633 MB | 1,289 MB, by the tester | 667 MB |

The last figure includes the freed tasks, which glibc keeps in the event loop's arena.

**Why no key is lost or reported early.** A suspended key counts as `blocked` wherever a task did, and stores and erases nothing.

- A resumed task has the row of the verified version, so empty answers cannot close it (K4). The old task forgot the record once its holders had lost their disks, and reported `recovered`.
- That row attests a key (I4). So only a record with the holders of an active layout is suspended, which was attested anyway.
- A range stores only that exact version. The key is then `recovered` once 3 inventories cover it, like every key of a range (R6). The listing of any other version resumes the task at once, before its sender counts as heard.
- A new version that has this node as a holder is listed to it. One that has not is found by a recheck of 8 keys per second, or after the retirement.

| Option | Why not |
|---|---|
| Pause the pulls at a number of tasks | The keys behind them could not be repaired or reported, although they have 3 helpers |
| Empty the task's collections in place | About 650 bytes per key would remain, by calculation, and the timers |
| Resume a key for every suspicion | The catalog suspects each undetermined row once a second |

**Cost.** The further pass requests the keys that the node has too. Each key still needs two rounds before it is suspended, and a resumed query verifies the certificate again.
A key with several or unsettled versions keeps its task, and waits among the [rechecks](lost-keys-starved-repairs.md).

**Tests.** In `repair_schedule`: `key_that_waits_for_a_silent_holder_causes_no_queries_until_it_returns`, `many_blocked_keys_are_repaired_in_ranges_when_a_holder_returns`,
`outdated_shares_wait_for_a_silent_holder_without_queries` and `waiting_key_is_not_forgotten_when_its_answering_holders_lose_their_disks`.

Two of the conditions for a suspension were [too weak at first](suspended-keys-missed-their-holders.md).
