# A kill during an unthrottled recovery tested nothing

**Found by** repeated runs of `small/unthrottled-triggers.toml`. It missed its trigger in 1 of 3, and caught a store that acknowledges 20 ms before it writes in 2 of 4.

**Cause.** A blank node lists its shares in steps of at least 100 ms, and stores 5,000 in about that time. So there was often no instant after its first report
and before its last write. When there was one, the listed shares were older than the defect's 20 ms.

**Fix.** The preloaded library blocks the node's record writes at the trigger's fraction. The harness kills it once its counts have been stable for 250 ms,
and admits single writes while it counts no key as durable. The store must then have every key that the status counted as durable. The scenario is unchanged.

**Wrong guesses.** I expected the listing to catch up with a blocked store. Its last step needs a further write, so checking only listed shares caught the defect in 1 of 3 traced runs.
Admitting writes until a share was listed missed 1 of 20 kills, because the last write can precede the first listing. So the count of durable keys is a report too.

**Result.** At load averages of 75 to 90 on 32 cores, the defect was caught in 6 of 6 runs, and 6 of 6 runs without it passed. An earlier version, whose 250 ms
could end before the write blocked, caught it in 10 of 11. Under that load, earlier runs also had late requests, and once node 4 had not recovered by the next timed fault.

**Test.** `kills_a_node_during_a_recovery_without_a_rate_limit`.
