# A pending erasure blocks the replacement of 2 nodes

Fixed by [erasure certificates](../erasure-certificates.md).

**Found by** the test of the documented commands, in 1 of 10 runs on a busy machine, and in 1 of 12 runs of the same commands in a shell.
They destroy a key, replace node 3, and destroy nodes 1 and 5, all within seconds. `node approve 1,5` then demanded an inspection.

**Cause.** Holders erase on a sweep every 2 s, and only while all 5 confirm. If 2 die first, a holder without a share stays blocked on that key.
Since [the fix of a key loss](lost-share-counted-as-erased.md), the guards count it, because a cancellation may still arrive.

**Why it stays.** Ignoring the key is what lost one. A holder would need a stored proof that the destruction became final.

**Changed procedure.** The documented destruction now waits until no node has a pending erasure, which an operator needs to know anyway.
That removes the race from the test of those commands, and is no fix. The expected failure
`rebuilt_node_stays_intact_if_two_holders_die_before_an_erasure` has the race in every run.
