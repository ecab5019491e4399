# An approval waits until restarted nodes have verified their shares

**Open.** `benchmarks/replace_beside_faults.py` showed it: `node approve` took 95 s, probably because 3 restarted nodes with a million shares each were still verifying them on starved cores. On idle cores that takes [6.8 s](../../docs/reference/scaling.md).

**Cause.** A start defers the checks of the loaded shares, so that the node signs early. The guard of a fencing gets no inspection from a node before they have ended.

**Why the wait cannot go (T8, R7).** The guard permits a fencing because each key keeps 3 shares elsewhere. A share that fails its check is none, and the fault that the check finds, one of the software, can affect all holders of a key.
So each counted share must be checked first, and `guard_gets_no_inspection_before_all_shares_are_checked` requires that. [An unchecked share](unchecked-share-authorized-an-erasure.md) has already authorized an erasure once.

| Option, none built | Why not |
|---|---|
| Check only the keys that the fenced node holds too | In that cell of 6, those are about 80% of the shares |
| Check at the priority of signatures | The cores are the limit, so signatures would be late instead (R9) |
| Store that a share was checked | Each was checked before it was sealed, so this equals no check. It also needs a new stored field |

**Test.** `deferred_checks::guard_gets_an_inspection_within_ten_seconds_of_a_restart_on_starved_cores` expects the failure.
